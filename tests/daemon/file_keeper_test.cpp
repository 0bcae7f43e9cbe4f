#include "daemon/store/file_keeper.h"

#include "daemon/namespaces.h"

namespace tidemesh {
namespace {

TEST(AFileOfTheChat, IsNotWrittenIntoTheRoomThatMustStayFree) {
  if (const Result<> own = enter_own_namespaces(); !own) GTEST_SKIP() << own.error().message;
  const files::WholeFile file = files::content_of(Bytes(1 << 20));
  const auto write_on_disk_of = [&](const std::string& size) {
    EXPECT_EQ(run("mkdir -p /run/disk && mount -t tmpfs -o size=" + size + " none /run/disk").exit_code, 0);
    return work_in_folder("/run/disk/files", {files::DiskJob::Kind::write, file->id(), file}).failure;
  };
  EXPECT_THAT(write_on_disk_of("500m"), testing::HasSubstr("too full"));
  EXPECT_EQ(write_on_disk_of("502m"), "");
}

}  // namespace
}  // namespace tidemesh
