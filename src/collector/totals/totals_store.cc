#include "collector/totals/totals_store.h"

#include <algorithm>

#include "collector/billing/billing_object.h"
#include "collector/billing/billing_store.h"

namespace flowstitch::collector {

pb::Totals parse_totals(const StoredObject& object) {
  return parse_object<pb::Totals>(object, kTotalsFormatVersion);
}

uint64_t TotalsStore::read_digest(Epoch partition) {
  const std::vector<EpochDigest> digests = store_.read_quorum_digests(partition, partition);
  return digests.empty() ? 0 : digests[0].digest;
}

std::shared_ptr<const DayPieces> TotalsStore::read_pieces(Epoch partition) {
  // The objects are read later, so the result has at least those that its digest names.
  DayPieces day{read_digest(partition)};
  std::unique_lock lock(mutex_);
  const auto cached = days_.find(partition);
  if (cached != days_.end() && cached->second->digest == day.digest) return cached->second;
  lock.unlock();
  if (day.digest == 0) return std::make_shared<const DayPieces>();
  for (const StoredObject& object :
       store_.read_quorum_objects(partition, {ObjectKind::kLongTermTotals})) {
    const pb::Totals totals = parse_totals(object);
    day.pieces.push_back({object.id,
                          {totals.first_epoch(), totals.last_epoch()},
                          totals.first_stored_epoch(),
                          totals.digest(),
                          totals.previous_digest(),
                          totals.next_digest(),
                          totals.version()});
    day.max_version = std::max(day.max_version, totals.version());
  }
  day.pieces = select_pieces(std::move(day.pieces));
  const bool is_unchanged = read_digest(partition) == day.digest;
  auto result = std::make_shared<const DayPieces>(std::move(day));
  lock.lock();
  if (is_unchanged) days_[partition] = result;
  return result;
}

std::vector<pb::Totals> TotalsStore::read_totals(Epoch partition, std::span<const Piece> pieces,
                                                 SeriesTables tables) {
  if (pieces.empty()) return {};
  std::map<ObjectId, SharedBytes> contents;
  for (auto& [id, content] : store_.read_quorum_objects(partition, {ObjectKind::kLongTermTotals})) {
    contents.emplace(id, std::move(content));
  }
  std::vector<pb::Totals> result;
  for (const Piece& piece : pieces) {
    const auto content = contents.extract(piece.id);
    if (!content) {
      throw UnavailableError("the totals of epoch {} expired during the request; retry",
                             piece.range.first);
    }
    pb::Totals& totals = result.emplace_back(parse_totals({piece.id, content.mapped()}));
    for (int table = 0; table < std::min<int>(totals.tables_size(), kSeriesTableCount); ++table) {
      if (!tables[table]) std::string().swap(*totals.mutable_tables(table));
    }
  }
  return result;
}

void TotalsStore::write_totals(Resolution resolution, const pb::Totals& totals) {
  store_.write_quorum(
      make_billing_object(get_totals_partition(resolution, totals.start_us() / kDayUs),
                          ObjectKind::kLongTermTotals, 0, totals.SerializeAsString()));
}

}  // namespace flowstitch::collector
