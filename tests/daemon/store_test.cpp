// old_folders holds the organiser's state folder after one call on each earlier version, and what that
// version then printed. Bo chaired, and removed Mal. Di chaired, muted Cy and was dismissed. All were muted
// and Di unmuted, the link was replaced and the door locked. old_folders/write_call plays it on the versions
// that have votes, files and captions.

#include "daemon/store/store.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "daemon/old_call.h"
#include "daemon/store/state_folder.h"
#include "meeting/admission.h"
#include "meeting/floor.h"
#include "meeting/saved.h"

namespace tidemesh {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

std::vector<std::string> names_in(const fs::path& folder) {
  std::vector<std::string> names;
  for (const fs::directory_entry& file : fs::directory_iterator{folder})
    names.push_back(file.path().filename());
  std::ranges::sort(names);
  return names;
}

class OldFolder : public testing::TestWithParam<const char*> {
 protected:
  // As a kill leaves it after so many steps of the move.
  std::string copy_after(size_t steps) const {
    const fs::path state = scratch / std::to_string(steps);
    fs::copy(old / "state", state);
    if (steps > 0) fs::create_directory(state / "store.moving");
    for (size_t step = 1; step < steps; ++step)
      fs::rename(state / files[step - 1], state / "store.moving" / files[step - 1]);
    return state;
  }

  void expect_same_chat(const std::string& state) const {
    const auto messages = [](const std::string& text) {
      std::vector<Json> all;
      for (const std::string& line : lines_of(text)) all.push_back(Json::parse(line));
      for (Json& message : all) message.erase("order");
      return all;
    };
    EXPECT_EQ(messages(output_of("chat --saved --json", state)), messages(read_file(old / "chat.jsonl")));
  }
  void expect_same_answers(const std::string& state) const {
    const RunningNode node{"tidemesh host" + kLocal, state};
    const Json then = Json::parse(read_file(old / "show.json"));
    Json now;
    ASSERT_TRUE(eventually([&] {
      now = Json::parse(output_of("chair show --json", state), nullptr, false);
      return now.is_object() && now["standing"] == "admitted";
    }));
    for (const char* key :
         {"title", "chair", "organiser", "door", "all_muted", "places", "removed", "people"})
      EXPECT_EQ(now[key], then[key]) << key;
    const std::string attendance = output_of("attendance", state);
    std::vector<std::string> visits = lines_of(read_file(old / "attendance.csv"));
    visits.pop_back();  // of the run that printed them
    for (const std::string& visit : visits) EXPECT_THAT(attendance, testing::HasSubstr(visit));
    expect_same_chat(state);
  }

  const ScratchFolder scratch;
  const fs::path old = old_call(GetParam());
  const std::vector<std::string> files = names_in(old / "state");
};

TEST_P(OldFolder, OpensWholeWhereverItsMoveIsCutShort) {
  for (size_t steps = 0; steps <= files.size() + 1; ++steps) {
    SCOPED_TRACE(steps);
    const std::string state = copy_after(steps);
    ASSERT_TRUE(StateFolder::open(state));
    EXPECT_THAT(names_in(state), testing::ElementsAre("store"));
    for (const std::string& name : files)
      EXPECT_EQ(read_file(fs::path{state} / "store" / name), read_file(old / "state" / name));
  }
}

TEST_P(OldFolder, GivesItsChatWithNoNodeWhereverItsMoveIsCutShort) {
  for (size_t steps = 0; steps <= files.size() + 1; ++steps) expect_same_chat(copy_after(steps));
}

TEST_P(OldFolder, GivesTheSameAnswersAlsoAfterACrash) {
  for (const size_t steps : {size_t{0}, files.size() / 2}) {
    const std::string state = copy_after(steps);
    for (int start = 0; start < 2; ++start) expect_same_answers(state);
  }
}

TEST_P(OldFolder, KeepsWhoChairsWhoIsInAndWhoIsMuted) {
  using namespace meeting;
  StateFolder folder = StateFolder::open(copy_after(0)).value();
  const Invitation invitation = folder.load_meeting().value();
  Log log{invitation.secret};
  load_records(folder.load_log(invitation), log);
  std::map<std::string, PeerId> ids;
  for (const std::string& line : lines_of(read_file(old / "ids")))
    ids[line.substr(0, line.find(' '))] = PeerId::parse(line.substr(line.find(' ') + 1)).value();
  for (const auto& [name, id] : ids) {
    EXPECT_EQ(log.is_chair(id), name == "Bo") << name;
    EXPECT_EQ(standing_of(log, id, 0), name == "Mal" ? Standing::removed : Standing::admitted) << name;
    EXPECT_EQ(is_muted(log, id), name == "Cy" || name == "Mal") << name;
  }
  EXPECT_EQ(standing_of(log, PeerId{Seed{1}}, 0), Standing::locked_out);
}

TEST_P(OldFolder, StillSaysWhenItsMeetingWasLastUsed) {
  const std::string state = copy_after(0);
  const fs::file_time_type used = StateFolder::known_meetings(state).at(0).used;
  ASSERT_TRUE(StateFolder::open(state));
  EXPECT_TRUE(StateFolder::known_meetings(state).at(0).used == used);
}

// An older program finds nothing at the top, whatever becomes of the folder's mode, and starts as a stranger.
TEST_P(OldFolder, IsNotMixedWithWhatAnOlderProgramWritesAfterwards) {
  const fs::path state = copy_after(0);
  write_file(state / "notes.txt", "mine");
  const Seed identity = StateFolder::open(state).value().identity();
  EXPECT_THAT(names_in(state), testing::ElementsAre("notes.txt", "store"));
  for (const std::string& name : files) write_file(state / name, "of a stranger");
  EXPECT_FALSE(StateFolder::open(state));
  for (const std::string& name : files) {
    EXPECT_EQ(read_file(state / name), "of a stranger");
    fs::remove(state / name);
  }
  write_file(state / "identity", "of one who found no meeting");
  StateFolder folder = StateFolder::open(state).value();
  EXPECT_EQ(folder.identity(), identity);
  EXPECT_TRUE(folder.load_meeting());
}

TEST_P(OldFolder, LeavesItsUsersOwnFilesAlone) {
  const fs::path state = copy_after(0);
  for (const char* name : {"identity.spare.damaged", "meeting-notes-friday.odt", "meeting.mp4", "name.txt"})
    write_file(state / name, "text");
  EXPECT_TRUE(StateFolder::open(state));
  EXPECT_THAT(names_in(state),
              testing::ElementsAre("meeting-notes-friday.odt", "meeting.mp4", "name.txt", "store"));
  write_file(state / "meeting.html", "a report");
  EXPECT_TRUE(StateFolder::open(state));
}

TEST_P(OldFolder, OpensWholeIfItIsPutBackAfterAStartThatFailed) {
  const std::string state = scratch / "new laptop";
  fs::create_directory_symlink(state, scratch / "state");
  ASSERT_EQ(run(fmt::format("tidemesh join{} --state '{}'", kLocal, state)).exit_code, 1);
  fs::copy(old / "state", state);
  expect_same_chat(scratch / "state");
  expect_same_answers(scratch / "state");
}

TEST_P(OldFolder, IsNotPassedOverIfItIsPutBackBesideALaterOne) {
  const std::string state = copy_after(0);
  ASSERT_TRUE(StateFolder::open(state));
  fs::copy(old / "state", state);
  for (const std::string& command : {"host" + kLocal, std::string{"chat --saved"}, std::string{"meetings"}}) {
    const Outcome refused = run(fmt::format("timeout 20 tidemesh {} --state {}", command, state));
    EXPECT_EQ(refused.exit_code, 1) << command;
    EXPECT_THAT(refused.err, testing::HasSubstr("move " + state + "/store out"));
  }
  fs::rename(state + "/store", scratch / "aside");
  expect_same_answers(state);
}

INSTANTIATE_TEST_SUITE_P(Versions, OldFolder, testing::Values("0.1.0", "0.2.0"));

TEST(AFolderWithVotesFilesAndCaptions, HasNoWholeTranscriptIfSomebodyStayedAfterIt) {
  using namespace meeting;
  const ScratchFolder scratch;
  fs::copy(old_call("561f9996") / "state", scratch / "node", fs::copy_options::recursive);
  const std::string transcript = "tidemesh transcript --state " + scratch / "node";
  StateFolder folder = StateFolder::open(scratch / "node").value();
  const tidemesh::Outcome at_the_last = run(transcript + " --json");
  EXPECT_EQ(at_the_last.exit_code, 0) << at_the_last.err;

  const Date date = Json::parse(at_the_last.out).at(0).at("time");
  const Invitation invitation = folder.load_meeting().value();
  const Key key = Log{invitation.secret}.key();
  Bytes records;
  append_record(records, key,
                Entry::sign(Identity{Seed{1}}, key, date, Attended{RunTag{7}, 0, 1, "Eve", date}));
  ASSERT_TRUE(folder.save_history(invitation, records));
  EXPECT_EQ(run(transcript).exit_code, 3);
}

TEST(AFolderWithVotesFilesAndCaptions, OpensWholeAlsoAfterGoingBackAndAfterACrash) {
  for (const char* version : {"561f9996", "561f9996-again", "374181e1"}) {
    const ScratchFolder scratch;
    fs::copy(old_call(version) / "state", scratch / "node", fs::copy_options::recursive);
    for (int start = 0; start < 2; ++start) {
      const RunningNode node{"tidemesh host" + kLocal, scratch / "node"};
      expect_record_of(old_call(version), node.state());
      for (const char* command : {"chat", "attendance", "vote", "transcript"}) {
        const Outcome outcome = run(fmt::format("tidemesh {} --state {}", command, node.state()));
        EXPECT_EQ(outcome.exit_code, 3) << version;
        EXPECT_THAT(outcome.err, testing::ContainsRegex(
                                     "may have more: no other member is here; [^;]* must (come|meet)\n$"))
            << version;
      }
      if (std::string{version}.ends_with("again")) {
        const Json closed_by_newer = Json::parse(lines_of(output_of("vote --json", node.state())).at(2));
        EXPECT_EQ(closed_by_newer["counts"], Json({1, 0, 0}));
      }
      EXPECT_THAT(node.err(), testing::Not(testing::HasSubstr("damaged")));
    }
  }
}

}  // namespace
}  // namespace tidemesh
