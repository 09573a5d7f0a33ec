#include "router/node/recovery_directory.h"

#include <gtest/gtest.h>

#include "common/base/file.h"
#include "common/base/log.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch::router {
namespace {

class RecoveryDirectoryTest : public testing::Test {
 protected:
  std::string get_data_directory(const std::string& name) const {
    return data_.get_path() + "/" + name;
  }

  RecoveryDirectory open_directory(const std::string& name,
                                   const std::string& identity = "1") const {
    std::filesystem::create_directory(get_data_directory(name));
    return {memory_.get_path(), get_data_directory(name), identity};
  }

  TemporaryDirectory memory_;
  TemporaryDirectory data_;
};

TEST_F(RecoveryDirectoryTest, IsReusedOnlyWithTheSameDataDirectoryAndIdentity) {
  const std::string path = open_directory("a").get_path();
  std::filesystem::copy(get_data_directory("a"), get_data_directory("copy"));
  EXPECT_NE(open_directory("copy").get_path(), path);
  EXPECT_EQ(open_directory("a").get_path(), path);
  EXPECT_NE(open_directory("a", "2").get_path(), path);
  EXPECT_FALSE(std::filesystem::exists(path));
}

TEST_F(RecoveryDirectoryTest, IsDeletedAfterAReboot) {
  const std::string path = open_directory("a").get_path();
  std::string owner = read_file(path + "/owner");
  owner[owner.size() - 2] = 'x';  // The last digit of the boot id.
  write_file(path + "/owner", owner);
  EXPECT_NE(open_directory("a").get_path(), path);
  EXPECT_FALSE(std::filesystem::exists(path));
}

TEST_F(RecoveryDirectoryTest, AnyRouterDeletesThatOfAWipedRouterUnlessItIsRunning) {
  const std::string abandoned_path = open_directory("a").get_path();
  const RecoveryDirectory running = open_directory("b");
  for (const char* name : {"a", "b"}) std::filesystem::remove_all(get_data_directory(name));
  open_directory("c");
  EXPECT_FALSE(std::filesystem::exists(abandoned_path));
  EXPECT_TRUE(std::filesystem::exists(running.get_path()));
}

TEST_F(RecoveryDirectoryTest, IsAbsentIfTheMemoryDirectoryIsUnusable) {
  set_log_level(LogLevel::kOff);
  write_file(memory_.get_path() + "/file", "");
  EXPECT_EQ(RecoveryDirectory(memory_.get_path() + "/file", data_.get_path(), "1").get_path(), "");
}

}  // namespace
}  // namespace flowstitch::router
