#include "keepers/replica.h"

#include <gmock/gmock.h>

#include <memory>
#include <ranges>
#include <set>
#include <utility>
#include <variant>

#include "base/random.h"
#include "meeting/drawn_seeds.h"

// Replicas on a network that loses, repeats and holds back messages, with crashes, slow and lost disks, false
// ideas of who is in touch, and any change of keepers.
namespace tidemesh::keepers {
namespace {

constexpr uint8_t kNodes = 6;
const PeerId kOrganiser{{99}};

PeerId id_of(size_t number) { return {{static_cast<uint8_t>(number)}}; }

class Council {
 public:
  explicit Council(uint64_t seed) : random_(seed) {
    decided_.push_back({.era = 1, .keepers = draw_keepers()});
    for (size_t number = 0; number < kNodes; ++number) start(number);
  }

  void play(int steps, bool has_faults) {
    has_faults_ = has_faults;
    for (; steps > 0 && !testing::Test::HasFailure(); --steps) {
      now_ += 50ms;
      if (has_faults && random_.chance(0.05)) do_harm();
      deliver();
      for (size_t number = 0; number < kNodes; ++number) take_turn(number);
    }
  }

  // Unless too many disks are lost.
  bool can_decide() const {
    const Block& named = *std::ranges::find_if(decided_ | std::views::reverse,
                                               [](const Block& each) { return !each.keepers.empty(); });
    return is_majority(named.keepers, mask_of(named.keepers, [&](const Keeper& each) {
                         return nodes_[each.id.key[0]].saved.disk == each.disk;
                       }));
  }
  size_t blocks() const { return decided_.size(); }
  size_t reads = 0;
  size_t listed = 0;

 private:
  struct Run {
    Chain chain;
    std::optional<Replica> replica;
    std::vector<std::pair<uint64_t, size_t>> reads;  // each with how many blocks were decided before it
  };
  struct Node {
    Pledge saved{1};
    size_t blocks_on_disk = 1;
    std::set<Id> ids_on_disk{};
    std::unique_ptr<Run> run{};
    Mask out_of_touch = 0;  // as it believes
    int side = 0;
  };
  struct Letter {
    size_t from;
    size_t to;
    std::variant<Request, Response> message;
  };

  Keepers draw_keepers() {
    Keepers keepers;
    while (keepers.empty()) {
      for (size_t number = 0; number < kNodes && keepers.size() < kMostKeepers; ++number) {
        if (random_.chance(0.7))
          keepers.push_back(
              {id_of(number), nodes_[number].saved.disk, static_cast<uint8_t>(1 + random_.below(2))});
      }
    }
    return keepers;
  }

  void learn(Node& node, size_t blocks) {
    for (size_t place = node.run->chain.length(); place < blocks; ++place) {
      const PeerId author = place == 0 ? kOrganiser : node.run->chain.keepers().front().id;
      node.run->chain.add(decided_[place], author, place);
    }
  }

  void start(size_t number) {
    Node& node = nodes_[number];
    node.run = std::make_unique<Run>();
    node.run->chain.set_organiser(kOrganiser);
    learn(node, node.blocks_on_disk);
    const Acceptor::Disk disk{
        [&node](Id id) { return node.ids_on_disk.contains(id); },
        [&node](const Block&) { return node.blocks_on_disk == node.run->chain.length(); }};
    const auto is_in_touch = [this, &node](const PeerId& id) {
      return !has_faults_ || (node.out_of_touch >> id.key[0] & 1) == 0;
    };
    node.run->replica.emplace(node.run->chain, id_of(number), RunTag{static_cast<uint32_t>(random_())},
                              node.saved, Replica::Hooks{disk, is_in_touch});
  }

  void do_harm() {
    const size_t number = random_.below(kNodes);
    Node& node = nodes_[number];
    const uint64_t harm = random_.below(40);
    if (harm == 0) node = {{++disks_}};
    if (harm < 3) node.blocks_on_disk = 1 + random_.below(node.blocks_on_disk);
    if (harm < 12) return start(number);
    if (harm < 22) node.out_of_touch = static_cast<Mask>(random_() & random_());
    for (Node& each : nodes_) {
      if (harm >= 22) each.side = harm < 30 && random_.chance(0.4) ? 1 : 0;
    }
  }

  void deliver() {
    for (Letter& letter : std::exchange(in_flight_, {})) {
      if (has_faults_ && random_.chance(0.3)) in_flight_.push_back(letter);
      if (has_faults_ && nodes_[letter.from].side != nodes_[letter.to].side) {
        if (random_.chance(0.02)) held_back_.push_back(letter);
        continue;
      }
      if (has_faults_ && random_.chance(0.3)) continue;
      std::visit([&](const auto& m) { nodes_[letter.to].run->replica->handle(now_, id_of(letter.from), m); },
                 letter.message);
    }
    if (has_faults_ && random_.chance(0.02))
      in_flight_.insert(in_flight_.end(), held_back_.begin(), held_back_.end());
    if (random_.chance(0.02)) held_back_.clear();
  }

  // Some keepers may not read some entries.
  static void write_to_disk(Node& node) {
    Acceptor& acceptor = node.run->replica->acceptor();
    node.saved = acceptor.pledge();
    acceptor.confirm_saved(acceptor.version());
    node.blocks_on_disk = node.run->chain.length();
    for (const Id id : acceptor.offered()) {
      if ((id + node.saved.disk) % 4 != 0) node.ids_on_disk.insert(id);
    }
  }

  void note_decided(const Block& block, std::span<const Keeper> keepers) {
    if (block.number > decided_.size()) {
      decided_.push_back(block);
      for (const Id id : block.ids) {
        const Mask holders = mask_of(keepers, [&](const Keeper& each) {
          const Node& node = nodes_[each.id.key[0]];
          return node.saved.disk != each.disk || node.ids_on_disk.contains(id);
        });
        EXPECT_TRUE(is_majority(keepers, holders)) << "block " << block.number << " is on too few disks";
        EXPECT_EQ(block.holders & ~holders, 0) << "block " << block.number << " names a false holder";
        ++listed;
      }
    }
    EXPECT_TRUE(block == decided_.at(block.number - 1)) << "two blocks are decided at " << block.number;
  }

  void take_turn(size_t number) {
    Node& node = nodes_[number];
    Run& run = *node.run;
    if (random_.chance(has_faults_ ? 0.02 : 0.5)) learn(node, decided_.size());
    if (!has_faults_ || random_.chance(0.5)) write_to_disk(node);
    auto [requests, answers] = run.replica->advance(now_);
    for (const auto& [to, request] : requests) in_flight_.push_back({number, to.key[0], request});
    for (const auto& [to, response] : answers) in_flight_.push_back({number, to.key[0], response});

    Proposer& proposer = run.replica->proposer();
    // No guarantee may rest on the election.
    if (has_faults_ && random_.chance(0.01) && run.replica->is_keeper())
      proposer.prepare(now_, {node.saved.promised.round + random_.below(3)});
    if (const std::optional<Block> block = proposer.take_decided()) {
      note_decided(*block, run.chain.keepers());
      if (testing::Test::HasFailure() || (has_faults_ && random_.chance(0.1))) return start(number);
      learn(node, block->number);
      for (Node& other : nodes_) {
        if (other.side == node.side && random_.chance(0.7)) learn(other, block->number);
      }
      proposer.follow_chain();
    }
    if (proposer.can_propose() && proposer.offered().empty()) proposer.offer({++ids_, ++ids_});
    if (proposer.can_propose() && random_.chance(0.3))
      proposer.propose(has_faults_ && random_.chance(0.2) ? Block{.keepers = draw_keepers(), .present = 0xff}
                                                          : Block{.present = 0xff});
    if (!proposer.is_idle() && random_.chance(0.1))
      run.reads.emplace_back(proposer.begin_read(), decided_.size());
    reads += std::erase_if(run.reads, [&](const auto& read) {
      if (!proposer.is_confirmed(read.first)) return false;
      EXPECT_GE(run.chain.length(), read.second) << "a read lacks a block that was decided before it";
      return true;
    });
  }

  Random random_;
  Instant now_{1000s};
  bool has_faults_ = false;
  std::array<Node, kNodes> nodes_;
  std::vector<Letter> in_flight_;
  std::vector<Letter> held_back_;
  std::vector<Block> decided_;
  Id ids_ = 0;
  uint64_t disks_ = 1;
};

TEST(DrawnKeepers, DecideEachBlockOnceAndReadNoneStaleAndGoOnOnceFaultsEnd) {
  size_t blocks = 0;
  size_t reads = 0;
  size_t listed = 0;
  for (const uint64_t seed : meeting::drawn_seeds(200)) {
    SCOPED_TRACE(seed);
    Council council{seed};
    council.play(2000, true);
    blocks += council.blocks();
    reads += council.reads;
    listed += council.listed;
    council.play(200, false);
    const size_t before = council.blocks();
    council.play(100, false);
    EXPECT_TRUE(!council.can_decide() || council.blocks() > before);
    if (HasFailure()) return;
  }
  EXPECT_GT(blocks, 2000U);
  EXPECT_GT(reads, 2000U);
  EXPECT_GT(listed, 1000U);
}

}  // namespace
}  // namespace tidemesh::keepers
