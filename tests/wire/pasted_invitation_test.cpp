#include "wire/pasted_invitation.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

namespace tidemesh {
namespace {

// The page's tests read the same file.
nlohmann::json cases() {
  return nlohmann::json::parse(std::ifstream{TIDEMESH_SOURCE_DIR "/tests/wire/pasted_invitations.json"});
}

std::string outcome_of(std::string_view text) {
  const Result<Invitation> found = find_invitation(text);
  return found ? found->to_string() : found.error().message;
}

TEST(APastedInvitation, IsFoundInEveryFormInWhichPeoplePassItOn) {
  const nlohmann::json all = cases();
  ASSERT_GT(all["taken"].size(), 30);
  for (const auto& [form, text] : all["taken"].items())
    EXPECT_EQ(outcome_of(text.get<std::string>()), all["invitation"].get<std::string>()) << form;
}

TEST(APastedInvitation, IsFoundInUtf16AsWindowsSavesIt) {
  const nlohmann::json all = cases();
  for (const auto& [form, text] : all["taken"].items()) {
    const std::u16string units =
        std::filesystem::path{u8"\ufeff"}.concat(text.get<std::string>()).u16string();
    std::string bytes;
    for (const char16_t unit : units) bytes += {static_cast<char>(unit), static_cast<char>(unit >> 8)};
    EXPECT_EQ(outcome_of(bytes), all["invitation"].get<std::string>()) << form;
  }
}

TEST(APastedInvitation, IsRefusedWithTheReasonIfItIsNotAllThereOrNotTheOnlyOne) {
  const nlohmann::json all = cases();
  for (const auto& [form, each] : all["refused"].items()) {
    EXPECT_THAT(outcome_of(each["text"].get<std::string>()),
                testing::HasSubstr(each["because"].get<std::string>()))
        << form;
  }
}

}  // namespace
}  // namespace tidemesh
