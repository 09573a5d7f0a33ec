#include "collector/node/stored_revision.h"

#include <memory>
#include <string>

#include "tests/support/revision_fixture.h"

namespace flowstitch::collector {
namespace {

using StoredRevisionTest = RevisionFixture;

TEST_F(StoredRevisionTest, RevealsAnotherDeploymentUnlessItIsDamaged) {
  std::string content = publish_unlinked_revision()->serialize_for_node(kCollector0);
  write_file(root_ / "data/revision", content);
  const std::unique_ptr<Disk> disk = open_disk(root_ / "data");
  EXPECT_NO_THROW(check_stored_revision(*disk, source_.shard_seed));
  EXPECT_THROW(check_stored_revision(*disk, source_.shard_seed + 1), InputError);

  const std::string seed = std::to_string(static_cast<int64_t>(source_.shard_seed));
  content.at(content.find(seed) + seed.size() - 1) ^= 1;
  write_file(root_ / "data/revision", content);
  EXPECT_NO_THROW(check_stored_revision(*disk, source_.shard_seed));
}

}  // namespace
}  // namespace flowstitch::collector
