#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "node/gathering.h"
#include "session/meeting_follower.h"

namespace tidemesh {
namespace {

class APageOfALargeMeeting : public testing::Test {
 protected:
  using Order = meeting::Action;
  static constexpr size_t kHosts = 5;

  static Identity guest(size_t number) {
    return Identity{Seed{static_cast<uint8_t>(number), static_cast<uint8_t>(number >> 8), 5}};
  }
  meeting::Meeting& host_of(size_t number) { return all[1 + number % kHosts].meeting(); }
  void seat_up_to(size_t count) {
    for (; seated < count; ++seated) {
      meeting::Meeting& host = host_of(seated);
      meeting::Pass pass{guest(seated).id(), run_of(seated), host.self().run, 2,
                         seated == 7 ? "Jose\u0301 Núñez" : fmt::format("Guest {:03}", seated)};
      pass.signature = guest(seated).sign(pass.signed_part(host.log().key(), host.self().id));
      host.host(all.now, {pass});
    }
    all.run_for(3s);
    listen();
  }
  void raise_hand(size_t number) {
    meeting::Meeting& host = host_of(number);
    const meeting::Signal hand{meeting::Signal::Kind::hand, run_of(number)};
    ASSERT_TRUE(host.submit(
        all.now, meeting::Entry::sign(guest(number), host.log().key(), host.next_stamp(all.now), hand)));
    all.run_for(20ms);
  }
  void order(const Order& action) {
    ASSERT_TRUE(all[0].meeting().act(all.now, action));
    listen();
  }
  void browse(const nlohmann::json& sight) {
    follower.browse(outline, parse_browsing(sight.dump()).value());
    listen();
  }
  void listen() {
    for (const Instant end = all.now + 700ms; all.now < end; all.run_for(50ms)) {
      for (const api::Notice& notice : follower.poll(all.now, all[0].meeting())) {
        if (const auto* told = std::get_if<api::MeetingState>(&notice))
          state = nlohmann::json::parse(told->json);
        if (const auto* told = std::get_if<api::Captions>(&notice)) captions.push_back(told->json);
      }
    }
  }
  std::vector<std::string> in_list(const char* list, const char* key) {
    std::vector<std::string> values;
    for (const nlohmann::json& each : state[list]) values.push_back(each[key]);
    return values;
  }

  void SetUp() override { browse(nlohmann::json::object()); }

  test::Gathering all{1 + kHosts};
  Outline outline;
  MeetingFollower follower;
  nlohmann::json state;
  std::vector<std::string> captions;
  size_t seated = 0;

 private:
  static RunTag run_of(size_t number) { return RunTag{static_cast<uint32_t>(number + 1)}; }
};

TEST_F(APageOfALargeMeeting, IsToldTheCountAndASampleInPlaceOfEverybody) {
  seat_up_to(100);
  EXPECT_EQ(state["people"].size(), 106u);
  EXPECT_FALSE(state.contains("listed_up_to"));
  seat_up_to(300);
  EXPECT_EQ(state["head_count"], 306);
  const std::vector<std::string> listed = in_list("people", "id");
  EXPECT_LE(listed.size(), 33u);
  EXPECT_EQ(listed.front(), all[0].id().to_string());
  for (const Member* each : all[0].meeting().present()) {
    const std::string id = each->id.to_string();
    EXPECT_EQ(contains(listed, id), id <= state["listed_up_to"].get<std::string>() || id == listed.front());
  }
}

TEST_F(APageOfALargeMeeting, IsToldThatTheCountIsRoughWhileItGoesByHearsay) {
  seat_up_to(300);
  EXPECT_FALSE(state.contains("head_count_rough"));
  // The host that could put it right is out of reach.
  all.machines[2].side = 1;
  Mesh& teller = const_cast<Mesh&>(all[1].mesh());
  teller.post(teller.find(all[0].id()).value(),
              encode(meeting::GuestCounts{{{all[2].meeting().self().run, 1000, 64}}, true}));
  listen();
  EXPECT_EQ(state["head_count"], 310);
  EXPECT_TRUE(state.contains("head_count_rough"));
}

TEST_F(APageOfALargeMeeting, FindsEverybodyOnceByTurningPages) {
  seat_up_to(170);
  std::set<std::string> ids;
  std::vector<std::string> names;
  for (size_t page = 0; page < 4; ++page) {
    browse({{"page", page}});
    EXPECT_EQ(state["found"], 176);
    std::ranges::copy(in_list("page", "id"), std::inserter(ids, ids.end()));
    std::ranges::copy(in_list("page", "name"), std::back_inserter(names));
  }
  EXPECT_EQ(ids.size(), 176u);
  EXPECT_EQ(names.size(), 176u);
  std::erase_if(names, [](const std::string& each) { return !each.starts_with("Guest "); });
  EXPECT_TRUE(std::ranges::is_sorted(names));
  browse({{"page", SIZE_MAX}});
  EXPECT_EQ(state["page"].size(), 26u) << "the last";
}

TEST_F(APageOfALargeMeeting, FindsSomebodyByNameWhateverTheAccents) {
  seat_up_to(170);
  browse({{"page", 0}, {"search", {"sS", "eEé", " ", "nNñ", "uUú", "nNñ"}}});
  EXPECT_THAT(in_list("page", "id"), testing::ElementsAre(guest(7).id().to_string()));
  browse({{"page", 3}, {"search", {"x"}}});
  EXPECT_EQ(state["found"], 0);
  browse({{"also", {guest(7).id().to_string()}}});
  EXPECT_EQ(in_list("people", "id").at(1), guest(7).id().to_string());
}

TEST_F(APageOfALargeMeeting, IsToldTheFirstHandsAndHowManyAreUpOrMuted) {
  seat_up_to(170);
  for (size_t number = 0; number < 120; ++number) raise_hand(number);
  order({.verb = Order::Verb::mute, .all = true});
  order({Order::Verb::unmute, guest(1).id().to_string()});
  EXPECT_EQ(state["counts"]["hands"], 120);
  EXPECT_EQ(state["counts"]["muted"], 174);
  EXPECT_LT(state["hands"].size(), 90u);
  for (size_t place = 0; place < Browsing::kPerPage; ++place)
    EXPECT_EQ(state["hands"][place], guest(place).id().to_string());
}

TEST_F(APageOfALargeMeeting, AdmitsAllThoughItListsOnlyTheFirst) {
  order({.verb = Order::Verb::door, .door = meeting::DoorMode::waiting_room});
  seat_up_to(200);
  EXPECT_EQ(state["waiting"].size(), Browsing::kPerPage);
  EXPECT_EQ(state["counts"]["waiting"], 200);
  order({.verb = Order::Verb::admit, .all = true});
  EXPECT_EQ(state["head_count"], 206);
  all.run_for(3s);
  for (size_t host = 1; host <= kHosts; ++host) EXPECT_EQ(all[host].meeting().head_count(), 206u);
}

TEST_F(APageOfALargeMeeting, IsToldWhoWritesCaptionsAndEachOfThemOnceIfItAsks) {
  seat_up_to(300);
  order({Order::Verb::captioner, "Guest 211"});
  EXPECT_EQ(state["captioner"], guest(211).id().to_string());
  EXPECT_THAT(in_list("people", "name"), testing::Contains("Guest 211"));
  meeting::Meeting& host = host_of(211);
  const auto write = [&](uint64_t line, const char* text) {
    const meeting::Caption caption{
        {captioning(host.log()).value().order, line, host.members_date(), "Ada", text}};
    ASSERT_TRUE(host.submit(
        all.now, meeting::Entry::sign(guest(211), host.log().key(), host.next_stamp(all.now), caption)));
    listen();
  };
  write(1, "First");
  EXPECT_THAT(captions, testing::IsEmpty());
  browse({{"captions", true}});
  write(2, "Second");
  using testing::HasSubstr;
  EXPECT_THAT(captions, ElementsAre(HasSubstr("First"), AllOf(HasSubstr("Second"), Not(HasSubstr("First")))));

  for (uint64_t line = 3; line <= 100; ++line) write(line, "More");
  captions.clear();
  browse({{"transcript", "call"}});
  listen();
  std::vector<uint64_t> numbers;
  for (const std::string& notice : captions) {
    const nlohmann::json part = nlohmann::json::parse(notice).at("transcript");
    EXPECT_EQ(part["from"], numbers.size());
    for (const nlohmann::json& line : part["lines"]) numbers.push_back(line["line"]);
    EXPECT_EQ(part["last"], numbers.size() == 100);
    EXPECT_EQ(part["complete"], true);
  }
  EXPECT_EQ(numbers.size(), 100u);
  EXPECT_TRUE(std::ranges::is_sorted(numbers));
}

TEST(Browsing, RefusesWhatItCannotRead) {
  for (const char* json :
       {"", "[]", R"({"pages": 1})", R"({"page": -1})", R"({"page": "1"})", R"({"messages": 20001})",
        R"({"search": "a"})", R"({"search": [["a"]]})", R"({"also": ["Ada"]})"})
    EXPECT_FALSE(parse_browsing(json)) << json;
  EXPECT_FALSE(parse_browsing(std::string(30'000, '[')));
}

}  // namespace
}  // namespace tidemesh
