#include "daemon/cli/file_commands.h"

#include "base/random.h"
#include "client/files.h"
#include "daemon/process.h"

namespace tidemesh {
namespace {

using testing::HasSubstr;

class FileCommands : public testing::Test {
 protected:
  FileCommands() {
    std::ranges::generate(contents, [random = Random{1}]() mutable { return static_cast<char>(random()); });
    write_file(folder / "report.pdf", contents);
    std::filesystem::create_directory(folder / "saved");
  }

  Outcome tell(const std::string& node, const std::string& words) const {
    return run(fmt::format("env -C {} tidemesh file {} --state {}", folder / "saved", words, folder / node));
  }
  std::string join() const { return "tidemesh join " + host->invitation() + kLocal; }
  std::filesystem::path stored_at(const std::string& node) const {
    for (const auto& entry : std::filesystem::recursive_directory_iterator{folder / node}) {
      if (entry.path().string().ends_with("-200000")) return entry;
    }
    return {};
  }

  ScratchFolder folder;
  std::string contents = std::string(200'000, '\0');
  std::optional<RunningNode> host{std::in_place, kHost + kLocal, folder / "host"};
};

TEST_F(FileCommands, WhatIsSentOutlastsTheKillingOfEverybody) {
  std::vector<std::string> killed;
  {
    const std::array<RunningNode, 3> others{
        {{join(), folder / "a"}, {join(), folder / "b"}, {join(), folder / "c"}}};
    ASSERT_TRUE(others[0].comes_to_know(4));
    for (const RunningNode& each : others) killed.push_back(each.status().id.to_string().substr(0, 8));
    ASSERT_TRUE(host->comes_to_know(4));
    ASSERT_TRUE(eventually([&] { return tell("host", "list").exit_code == 0; }));
    ASSERT_EQ(tell("a", "send ../report.pdf --name ../.profile").out, "sent\n");
    host.reset();
  }
  host.emplace("tidemesh host" + kLocal, folder / "host");
  const RunningNode latecomer{join(), folder / "late"};
  ASSERT_TRUE(eventually([&] {
    const Outcome listed = tell("late", "list");
    const auto is_named = [&](const std::string& id) { return listed.err.find(id) != std::string::npos; };
    return listed.exit_code == 3 && std::ranges::all_of(killed, is_named) &&
           listed.out.ends_with("200000 bytes: ../.profile\n");
  }));
  EXPECT_EQ(tell("late", "get " + stored_at("host").filename().string()).out, "_._.profile\n");
  EXPECT_EQ(read_file(folder / "saved/_._.profile"), contents);
}

TEST_F(FileCommands, ADamagedCopyIsNotHandedOutAndIsFetchedAgain) {
  const RunningNode other{join(), folder / "other"};
  ASSERT_TRUE(host->comes_to_know(2));
  ASSERT_THAT(tell("host", "send ../report.pdf").out, HasSubstr("delivered"));
  const std::string link = other.invitation();
  host.reset();
  write_file(stored_at("host"), "x" + contents.substr(1));
  host.emplace("tidemesh join " + link + kLocal, folder / "host");
  ASSERT_TRUE(eventually([&] { return tell("host", "get report.pdf").exit_code == 0; }));
  EXPECT_EQ(read_file(folder / "saved/report.pdf"), contents);
  EXPECT_TRUE(eventually([&] { return read_file(stored_at("host")) == contents; }));
}

TEST_F(FileCommands, BadInputIsRefusedClearly) {
  write_file(folder / "empty", "");
  write_file(folder / "large", "");
  std::filesystem::resize_file(folder / "large", kMaxChatFileBytes + 1);
  EXPECT_THAT(tell("host", "send ../empty").err, HasSubstr("the file is empty"));
  EXPECT_THAT(tell("host", "send ../large").err, HasSubstr("up to 25 MB"));
  EXPECT_THAT(tell("host", "send ../missing").err, HasSubstr("cannot send"));
  EXPECT_THAT(tell("host", "send .").err, HasSubstr("cannot send"));
  EXPECT_THAT(tell("host", "get report.pdf").err, HasSubstr("no such file"));

  Client client = host->connect();
  const auto post = [&](const std::string& name, const std::string& file) {
    const api::Act act{fmt::format(R"({{"do":"say","text":"{}","file":"{}"}})", name, file)};
    const Result<api::Done> done = client.ask<api::Done>(act, kPatience);
    return done ? "" : done.error().message;
  };
  const std::string first = put_file(client, Bytes{'1'}).value().to_string();
  EXPECT_THAT(post("a", "../identity"), HasSubstr("must be the id of a file"));
  EXPECT_THAT(post("a", FileId{{}, 5}.to_string()), HasSubstr("does not have that file"));
  EXPECT_THAT(post(std::string(256, 'a'), first), HasSubstr("up to 255 bytes"));
  EXPECT_THAT(post("\\u001b[2J", first), HasSubstr("plain text"));
  EXPECT_EQ(post("notes", first), "");
  EXPECT_EQ(post("notes", put_file(client, Bytes{'2'}).value().to_string()), "");
  EXPECT_THAT(tell("host", "get notes").err, HasSubstr("2 files fit that"));
  EXPECT_THAT(tell("host", "get " + first + " --to no/folder").err, HasSubstr("No such file"));
  EXPECT_EQ(tell("host", "get " + first.substr(0, 8)).out, "notes\n");
  EXPECT_THAT(tell("host", "get " + first).err, HasSubstr("is there already"));
  EXPECT_EQ(read_file(folder / "saved/notes"), "1");
}

TEST(SafeFileName, IsNoPathDeviceFlagOrHiddenFile) {
  EXPECT_EQ(safe_file_name("informe año 3.pdf"), "informe año 3.pdf");
  EXPECT_EQ(safe_file_name(".."), "__");
  EXPECT_EQ(safe_file_name("/etc/passwd"), "_etc_passwd");
  EXPECT_EQ(safe_file_name(R"(C:\a:b)"), "C__a_b");
  EXPECT_EQ(safe_file_name("-rf"), "_rf");
  EXPECT_EQ(safe_file_name("Nul.txt"), "_Nul.txt");
  EXPECT_EQ(safe_file_name("COM1"), "_COM1");
}

}  // namespace
}  // namespace tidemesh
