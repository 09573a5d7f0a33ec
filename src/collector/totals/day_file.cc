#include "collector/totals/day_file.h"

#include <fcntl.h>
#include <xxhash.h>

#include <algorithm>

#include "collector/billing/billing_store.h"
#include "collector/index/sorted_file_writer.h"

namespace flowstitch::collector {
namespace {

constexpr const char* kDayFileName = "totals.day";

SortKey make_sums_key(SeriesTable table) { return {uint64_t{table} << 56}; }

}  // namespace

SortKey make_block_key(SeriesTable table, const std::string& key) {
  const XXH128_hash_t hash = XXH3_128bits(key.data(), key.size());
  return {make_sums_key(table).high | uint64_t{1} << 48 | hash.high64 >> 16, hash.low64};
}

SeriesSet make_day_set(const Timing& timing, const pb::Totals& totals) {
  return {timing, totals.start_us() / kDayUs * kDayUs, totals.step_us(),
          static_cast<uint32_t>(kDayUs / totals.step_us())};
}

void write_day_file(const std::string& cache_directory, const Timing& timing, uint64_t digest,
                    std::span<const pb::Totals> totals) {
  SortedFileWriter writer(cache_directory + "/" + kDayFileName);
  pb::Totals header = make_day_set(timing, totals.front()).make_empty_totals();
  header.set_digest(digest);
  for (size_t index = 0; index < kSeriesTableCount; ++index) {
    const auto table = static_cast<SeriesTable>(index);
    SeriesSet set = make_day_set(timing, totals.front());
    for (const pb::Totals& part : totals) set.add_totals(part, table);
    CellsByKey sums;
    std::map<SortKey, std::string> blocks;
    for (const auto& [key, cells] : set.get_series()) {
      Cell& sum = sums[key];
      for (const auto& [step, cell] : cells) sum.add_cell({cell.bytes, 0, cell.flow_count});
      blocks[make_block_key(table, key)] = encode_block(cells, header.step_count());
    }
    writer.add_entry(make_sums_key(table), encode_table(sums));
    for (const auto& [key, block] : blocks) writer.add_entry(key, block);
  }
  writer.finish_file(header.SerializeAsString());
}

std::optional<DayFile> DayFile::open_file(ObjectStore& store, const EpochDigest& partition) {
  const std::string path = store.get_cache_path(partition.epoch) + "/" + kDayFileName;
  FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (descriptor.get() < 0) return std::nullopt;
  SortedFile file(std::move(descriptor));
  pb::Totals header;
  if (!header.ParseFromString(std::string(file.get_metadata())) ||
      header.format_version() != kTotalsFormatVersion || header.digest() != partition.digest) {
    return std::nullopt;
  }
  return DayFile(std::move(file), std::move(header));
}

void DayFile::remove_file(ObjectStore& store, Epoch partition) {
  store.remove_cache_file(partition, kDayFileName);
}

std::string DayFile::read_sums(SeriesTable table) const {
  const std::array ranges = {SortKeyRange{make_sums_key(table), make_sums_key(table)}};
  SortedFileCursor cursor(file_, ranges);
  return cursor.read_entry() ? std::string(cursor.get_value()) : std::string();
}

pb::Totals DayFile::read_series(SeriesTable table, std::span<const std::string> keys) const {
  std::map<SortKey, const std::string*> names;
  for (const std::string& key : keys) names[make_block_key(table, key)] = &key;
  std::vector<SortKeyRange> ranges;
  ranges.reserve(names.size());
  for (const auto& [key, name] : names) ranges.push_back({key, key});
  std::vector<std::pair<std::string, std::string>> blocks;
  for (SortedFileCursor cursor(file_, ranges); cursor.read_entry();) {
    blocks.emplace_back(*names.at(cursor.get_key()), cursor.get_value());
  }
  pb::Totals totals = header_;
  totals.set_tables(table, encode_table(std::move(blocks)));
  return totals;
}

}  // namespace flowstitch::collector
