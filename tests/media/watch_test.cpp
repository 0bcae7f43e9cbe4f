#include "media/watch.h"

#include <gmock/gmock.h>

namespace tidemesh::media {
namespace {

using testing::ElementsAre;

const PeerId kDrone{{0xed, 0x12, 0x34}};
const PeerId kOther{{0x77}};

std::vector<PeerId> meant_by(const std::string& wanted, const std::vector<MemberStatus>& members) {
  std::vector<PeerId> ids;
  for (const MemberStatus& member : matching(members, wanted)) ids.push_back(member.id);
  return ids;
}

TEST(Watch, AnIdNeverMeansOnlySomebodyWhoHasTakenItForAName) {
  const std::string id = kDrone.to_string();
  EXPECT_THAT(meant_by(id, {{kDrone, "Drone"}, {kOther, id}}), ElementsAre(kDrone));
  EXPECT_THAT(meant_by(id, {{kOther, id}}), ElementsAre());
  EXPECT_THAT(meant_by("ed123400", {{kDrone, "Drone"}, {kOther, "ed123400"}}), ElementsAre(kDrone, kOther));
}

TEST(Watch, AShortNameIsNotTakenForTheStartOfAnId) {
  EXPECT_THAT(meant_by("ed", {{kDrone, "Drone"}, {kOther, "ed"}}), ElementsAre(kOther));
  EXPECT_THAT(meant_by("ed", {{kDrone, "Drone"}}), ElementsAre(kDrone));
}

}  // namespace
}  // namespace tidemesh::media
