#include "report/report.h"

#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "judge/flawless_call.h"
#include "record/record_files.h"
#include "scenario/csv.h"

namespace tidemesh::lab {
namespace {

using testing::HasSubstr;
using testing::Not;

class Report : public testing::Test, public FlawlessCall {
 protected:
  Report() : FlawlessCall("[[expect]]\n from_s = 20\n at_most = { freeze_ms = 100 }") {
    std::filesystem::create_directories(folder);
    record.faults.push_back({FaultKind::cut, {20s, 25s}, {5}, {1}, true});
    record.peers[6].links.push_back({30s, record.cast.peers[6].link, Rate::from_kbps(3000)});
    record.peers[6].counters.push_back({50s, {.media_bytes_received = 100, .useless_bytes_received = 3}});
    record.peers[6].process.push_back({50s, 2s, 30'000'000});
    record.lag.add(1ms);
    miss(5, 1, {30s, 33s});
  }
  ~Report() override { std::filesystem::remove_all(folder); }

  std::string json_of(const Record& judged) {
    EXPECT_EQ(judge_and_report(judged, {.json = folder / "report.json"}, 2).value(), 1);
    return read_text(folder / "report.json").value();
  }

  const std::filesystem::path folder = testing::TempDir() + "tidemesh-report-" + std::to_string(getpid());
};

TEST_F(Report, TheJsonHasTheAgreedShape) {
  const auto json = nlohmann::json::parse(json_of(record));
  EXPECT_EQ(json.at("figures").size(), 36);
  EXPECT_EQ(json.at("figures").at("rate_kbps"), 400);
  EXPECT_TRUE(json.at("figures").at("join_s").is_null());
  EXPECT_THAT(json.at("broken_promises").at(0).get<std::string>(), HasSubstr("promise 3"));
  EXPECT_THAT(json.at("missed_expectations").at(0).get<std::string>(), HasSubstr("freeze_ms"));
  EXPECT_EQ(json.at("windows").at(0).at("from_s"), 20);
  EXPECT_EQ(json.at("windows").at(0).at("figures").size(), 36);
  EXPECT_EQ(json.at("valid"), true);
}

TEST_F(Report, ThePageFetchesNothingAndEscapesNames) {
  record.scenario.name = record.scenario.network.regions[0] = "<script>";
  ASSERT_TRUE(judge_and_report(record, {.html = folder / "report.html"}, 2));
  const std::string page = read_text(folder / "report.html").value();
  EXPECT_THAT(page, HasSubstr("<svg"));
  for (const char* text : {"<script", "http", "nan", "inf"}) EXPECT_THAT(page, Not(HasSubstr(text)));
}

TEST_F(Report, AFileThatCannotBeWrittenIsNamed) {
  EXPECT_THAT(judge_and_report(record, {.json = folder / "no" / "such.json"}, 2).error().message,
              HasSubstr("such.json"));
}

TEST_F(Report, ARecordPooledFromTwoHostsIsJudgedAsTheOriginal) {
  for (unsigned host = 0; host < 2; ++host) {
    Record part = record;
    for (size_t peer = host; peer < part.peers.size(); peer += 2) part.peers[peer] = {};
    ASSERT_TRUE(write_record(part, folder, host));
  }
  const Record pooled = read_record(folder).value();
  EXPECT_EQ(pooled.faults, record.faults);
  EXPECT_EQ(json_of(pooled), json_of(record));
}

TEST_F(Report, ADamagedRecordIsRefused) {
  EXPECT_FALSE(read_record(folder));
  ASSERT_TRUE(write_record(record, folder));
  std::filesystem::resize_file(folder / "peer-00003.played", 100);
  EXPECT_THAT(read_record(folder).error().message, HasSubstr("cut short"));
}

}  // namespace
}  // namespace tidemesh::lab
