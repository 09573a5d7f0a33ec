// One shard's long-term totals as replicated objects. See docs/formats/totals.md.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "collector/totals/piece_plan.h"
#include "common/protocol/object_store.h"
#include "common/protocol/totals_partitions.h"

namespace flowstitch::collector {

// The objects of one partition that count.
struct DayPieces {
  uint64_t digest = 0;  // Of the partition.
  std::vector<Piece> pieces;
  int64_t max_version = 0;
};

// Thread-safe. Every read and write uses a quorum and may throw UnavailableError.
class TotalsStore {
 public:
  explicit TotalsStore(ObjectStore& store) : store_(store) {}

  // Reads no object while the partition is unchanged.
  std::shared_ptr<const DayPieces> read_pieces(Epoch partition);
  // The contents of some results of read_pieces, in their order. Only `tables` are filled.
  std::vector<pb::Totals> read_totals(Epoch partition, std::span<const Piece> pieces,
                                      SeriesTables tables);
  void write_totals(Resolution resolution, const pb::Totals& totals);

  // The non-empty partitions of this replica, ascending.
  std::vector<EpochDigest> list_local_partitions(Resolution resolution) const {
    return store_.list_local_epochs(get_totals_partition(resolution, 0),
                                    get_last_totals_partition(resolution));
  }

 private:
  uint64_t read_digest(Epoch partition);

  ObjectStore& store_;
  std::mutex mutex_;
  std::map<Epoch, std::shared_ptr<const DayPieces>> days_;  // By partition.
};

// Throws Error for another format version.
pb::Totals parse_totals(const StoredObject& object);

}  // namespace flowstitch::collector
