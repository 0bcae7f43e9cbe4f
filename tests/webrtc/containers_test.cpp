#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

#include "base/id_map.h"
#include "base/ring.h"

namespace tidemesh {
namespace {

TEST(Ring, HoldsWhatADequeWouldAsItGrowsAndShrinks) {
  Ring<std::unique_ptr<int>> ring;
  std::deque<int> model;
  std::mt19937 random{1};
  for (int step = 0; step < 8000; ++step) {
    const bool is_filling = step / 1000 % 2 == 0;
    if (!model.empty() && random() % 10 < (is_filling ? 2u : 9u)) {
      ASSERT_EQ(*ring.pop_front(), model.front());
      model.pop_front();
    } else if (random() % 2 == 0) {
      ring.push_back(std::make_unique<int>(step));
      model.push_back(step);
    } else {
      const size_t place = random() % (model.size() + 1);
      ring.insert(place, std::make_unique<int>(step));
      model.insert(model.begin() + static_cast<ptrdiff_t>(place), step);
    }
    ASSERT_EQ(ring.size(), model.size());
    if (model.empty()) continue;
    ASSERT_EQ(*ring[model.size() - 1], model.back());
  }
}

TEST(IdMap, HoldsWhatAMapWouldAndNeverMovesAValue) {
  IdMap<uint32_t, int> map;
  std::map<uint32_t, const int*> model;
  std::mt19937 random{1};
  for (int step = 0; step < 2000; ++step) {
    const auto id = static_cast<uint32_t>(random() % 50);
    ASSERT_EQ(map.find(id) != map.end(), model.contains(id));
    if (random() % 2 == 0) {
      ASSERT_EQ(map.extract(id) != nullptr, model.erase(id) == 1);
    } else {
      const bool is_new = map.try_emplace(id, step).second;
      ASSERT_EQ(is_new, model.try_emplace(id, &map.at(id)).second);
    }
    std::vector<std::pair<const uint32_t, const int*>> walked;
    for (const auto& [each, value] : map) walked.emplace_back(each, &value);
    ASSERT_TRUE(std::ranges::equal(walked, model));
  }
}

}  // namespace
}  // namespace tidemesh
