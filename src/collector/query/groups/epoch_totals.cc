#include "collector/query/groups/epoch_totals.h"

#include <fcntl.h>
#include <xxhash.h>

#include <cstddef>

#include "collector/query/scan/shard_scanner.h"
#include "common/base/file.h"
#include "common/base/file_descriptor.h"
#include "common/protocol/format_versions.h"

namespace flowstitch::collector {
namespace {

constexpr uint32_t kEpochTotalsVersion = 1;
constexpr const char* kEpochTotalsName = "/flow.totals";

struct EpochTotalsFile {
  uint32_t format_version = kEpochTotalsVersion;
  uint32_t merge_rules_version = kMergeRulesVersion;
  EpochIdentity identity;
  GroupTotals totals{};
  uint64_t checksum = 0;

  uint64_t compute_checksum() const {
    return XXH3_64bits(this, offsetof(EpochTotalsFile, checksum));
  }
};

}  // namespace

void save_epoch_totals(ObjectStore& store, MergeService& merge_service, Epoch epoch) {
  const std::vector<EpochIdentity> identities = read_epoch_identities(store, epoch, epoch);
  if (identities.empty()) return;
  EpochTotalsFile file{.identity = identities[0]};
  const auto add_rows = [&](FieldReader& reader, RowSelection rows, size_t /*thread_index*/) {
    file.totals += sum_rows(reader, rows);
    return true;
  };
  ShardScanner{store, merge_service}.scan_rows({.range = {epoch, epoch}}, {}, add_rows);
  if (read_epoch_identities(store, epoch, epoch) != identities) return;
  file.checksum = file.compute_checksum();
  write_file(store.get_cache_directory(epoch) + kEpochTotalsName,
             {reinterpret_cast<const char*>(&file), sizeof file});
}

std::optional<GroupTotals> read_epoch_totals(ObjectStore& store, const EpochIdentity& identity) {
  const std::string path = store.get_cache_path(identity.epoch) + kEpochTotalsName;
  const FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  EpochTotalsFile file;
  const bool is_valid =
      descriptor.get() >= 0 && read(descriptor.get(), &file, sizeof file) == sizeof file &&
      file.checksum == file.compute_checksum() && file.format_version == kEpochTotalsVersion &&
      file.merge_rules_version == kMergeRulesVersion && file.identity == identity;
  return is_valid ? std::optional(file.totals) : std::nullopt;
}

}  // namespace flowstitch::collector
