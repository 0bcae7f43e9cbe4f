#include "wire/invitation.h"

#include <gmock/gmock.h>

#include <regex>

namespace tidemesh {
namespace {

Invitation example() {
  return {{1, 2, 3}, 220ms, {*Address::parse("192.0.2.1:7400"), *Address::parse("[2001:db8::1]:9")}};
}

TEST(Invitation, SurvivesBeingPastedWithSpaceAroundIt) {
  const Result<Invitation> parsed = Invitation::parse("  " + example().to_string() + "\r\n");
  ASSERT_TRUE(parsed);
  EXPECT_EQ(parsed->secret, example().secret);
  EXPECT_EQ(parsed->deadline, example().deadline);
  EXPECT_EQ(parsed->doors, example().doors);
}

TEST(Invitation, SaysWhetherTheDeadlineMustBeProven) {
  Invitation link = example();
  EXPECT_FALSE(Invitation::parse(link.to_string())->proves_deadline);
  link.proves_deadline = true;
  EXPECT_TRUE(Invitation::parse(link.to_string())->proves_deadline);
  EXPECT_EQ(Invitation::parse(link.to_string())->doors, link.doors);
}

TEST(Invitation, NeedsNoQuotingInAShell) {
  EXPECT_TRUE(std::regex_match(example().to_string(), std::regex{"[a-z][-_A-Za-z0-9]*"}));
}

TEST(Invitation, AnyOneMistypedOrMissingCharacterIsNoticed) {
  const std::string text = example().to_string();
  for (size_t i = 0; i < text.size(); ++i) {
    std::string mistyped = text;
    mistyped[i] = text[i] == 'A' ? 'B' : 'A';
    EXPECT_FALSE(Invitation::parse(mistyped)) << i;
    EXPECT_FALSE(Invitation::parse(text.substr(0, i))) << i;
  }
}

TEST(Invitation, AComplaintNeverRepeatsTheSecret) {
  const std::string text = example().to_string();
  EXPECT_THAT(Invitation::parse(text + "x").error().message,
              testing::Not(testing::HasSubstr(text.substr(10, 8))));
}

TEST(Invitation, CarriesDnsNamesAndATicket) {
  Invitation link = example();
  link.names = {DoorName::parse("call.example.org:7400").value()};
  link.ticket = Seed{5};
  const Invitation parsed = Invitation::parse(link.to_string()).value();
  EXPECT_EQ(std::tie(parsed.doors, parsed.names, parsed.ticket),
            std::tie(link.doors, link.names, link.ticket));
  for (const char* text : {"call.example.org", ":7400", "a b:7400", "call:0", "call:99999", "call:1x"})
    EXPECT_FALSE(DoorName::parse(text)) << text;
}

}  // namespace
}  // namespace tidemesh
