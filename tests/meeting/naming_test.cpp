#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

using AName = Room;

TEST_F(AName, IsFoundAsPeopleTypeIt) {
  Laptop& jose = laptop("José Muñoz");
  gather(ada, jose);
  for (const char* typed : {"JOSÉ MUÑOZ", "jose munoz", "Jose\u0301\u00a0Mun\u0303oz "}) {
    order(ada, {Verb::mute, typed});
    EXPECT_TRUE(is_muted(ada.log(), jose.id)) << typed;
    order(ada, Verb::unmute, jose);
  }
}

TEST_F(AName, WithItsOwnAccentsGoesFirstButIsNotTrustedForThat) {
  Laptop& with = laptop("Peña");
  Laptop& without = laptop("Pena");
  gather(ada, with, without);
  order(ada, {Verb::mute, "PEÑA"});
  EXPECT_TRUE(is_muted(ada.log(), with.id));
  EXPECT_FALSE(is_muted(ada.log(), without.id));
  EXPECT_THAT(act(ada, {Verb::appoint, "Pena"}).error().message, testing::HasSubstr("2 people fit"));
}

}  // namespace
}  // namespace tidemesh::meeting
