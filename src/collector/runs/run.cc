#include "collector/runs/run.h"

#include <algorithm>

#include "collector/runs/record_hash.h"

namespace flowstitch::collector {
namespace {

constexpr std::array<char, 4> kRunMagic = {'F', 'S', 'R', 'N'};
constexpr uint32_t kRunFormatVersion = 1;
constexpr uint64_t kSegmentStripeCount = 64;
// These usually hold the metadata of an hour.
constexpr uint64_t kPrefetchedFooterPageCount = 4;

// Ends the payload of the last page.
struct RunTrailer {
  uint64_t metadata_offset = 0;
  uint64_t metadata_size = 0;
  uint64_t content_checksum = 0;
  std::array<char, 4> magic = kRunMagic;
  uint32_t version = kRunFormatVersion;
};
static_assert(sizeof(RunTrailer) - offsetof(RunTrailer, content_checksum) + kRunPageSize -
                  kPagePayloadSize ==
              kContentChecksumDistance);

template <typename Value>
std::vector<Value> read_array(ByteCursor& cursor, uint64_t count) {
  if (count > cursor.get_remaining_size() / sizeof(Value))
    throw CorruptDataError("{} entries exceed {} bytes", count, cursor.get_remaining_size());
  std::vector<Value> values(count);
  for (Value& value : values) value = cursor.read_value<Value>();
  return values;
}

template <typename Value>
std::vector<Value> read_stored_array(const RunFile& file, uint64_t offset, uint64_t count) {
  const std::string bytes = read_payload(file, offset, count * sizeof(Value));
  ByteCursor cursor(bytes);
  return read_array<Value>(cursor, count);
}

template <typename Value>
void write_array(const std::vector<Value>& values, PageWriter& writer) {
  static_assert(std::has_unique_object_representations_v<Value>);
  writer.append_payload(
      {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(Value)});
}

// The first of `ranges` that has an address in [first, last], or null.
const AddressRange* find_overlap(std::span<const AddressRange> ranges, const NumericAddress& first,
                                 const NumericAddress& last) {
  const auto range = std::ranges::lower_bound(ranges, first, {}, &AddressRange::last);
  return range != ranges.end() && range->first <= last ? &*range : nullptr;
}

}  // namespace

uint64_t hash_run_epoch(uint64_t hash, const RunEpoch& epoch) {
  for (const uint64_t value :
       {epoch.identity.epoch, epoch.identity.digest, epoch.identity.previous_digest, epoch.revision,
        epoch.timing_bounds, epoch.merge_rules_version})
    hash = mix_hash(hash, value);
  return hash;
}

uint64_t hash_batch_record(const FlowRecord& record, uint64_t repeat_count) {
  const NumericKey key = make_numeric_key(record.key);
  const auto hash_endpoint = record.key.ip_version == 4 ? hash_row_address<4> : hash_row_address<6>;
  return hash_record_parts(
      hash_record_head(hash_endpoint(key.source), hash_endpoint(key.destination),
                       pack_transport(key.src_port, key.protocol, key.dst_port), repeat_count,
                       record.context, record.version, record.tcp_flags),
      record.parts);
}

Run::Run(RunFilePointer file) : file_(std::move(file)) {
  const uint64_t page_count = file_->get_page_count();
  if (page_count == 0) throw CorruptDataError("a run is empty");
  const uint64_t prefetched_count = std::min(page_count, kPrefetchedFooterPageCount);
  file_->prefetch_bytes((page_count - prefetched_count) * kRunPageSize,
                        prefetched_count * kRunPageSize);
  const RunTrailer trailer = read_stored_array<RunTrailer>(
      *file_, page_count * kPagePayloadSize - sizeof(RunTrailer), 1)[0];
  if (trailer.magic != kRunMagic) throw CorruptDataError("a run lacks its trailer");
  if (trailer.version != kRunFormatVersion) {
    throw CorruptDataError("a run has format version {}, but this release reads version {}",
                           trailer.version, kRunFormatVersion);
  }
  content_checksum_ = trailer.content_checksum;
  const std::string metadata = read_payload(*file_, trailer.metadata_offset, trailer.metadata_size);
  ByteCursor cursor(metadata);
  header_ = cursor.read_value<Header>();
  epochs_ = read_array<RunEpoch>(cursor, header_.epoch_count);
  if (epochs_.empty()) throw CorruptDataError("a run has no epoch");
  for (size_t order = 0; order < kRunOrders.size(); ++order) {
    const uint64_t stripe_count = header_.indexes[order].stripe_count;
    segment_addresses_[order] = read_array<NumericAddress>(
        cursor, (stripe_count + kSegmentStripeCount - 1) / kSegmentStripeCount);
  }
}

const RunEpoch* Run::find_epoch(Epoch epoch) const {
  const auto entry = std::ranges::lower_bound(
      epochs_, epoch, {}, [](const RunEpoch& other) { return other.identity.epoch; });
  return entry != epochs_.end() && entry->identity.epoch == epoch ? &*entry : nullptr;
}

std::vector<RunBatch> Run::list_batches(Epoch epoch) const {
  const RunEpoch* entry = find_epoch(epoch);
  if (entry == nullptr) return {};
  uint64_t offset = header_.batch_offset;
  for (const RunEpoch& earlier : std::span(epochs_.data(), entry))
    offset += earlier.batch_count * sizeof(RunBatch);
  return read_stored_array<RunBatch>(*file_, offset, entry->batch_count);
}

std::vector<uint8_t> Run::mark_epochs(std::span<const Epoch> epochs) const {
  std::vector<uint8_t> is_marked(kMaxRunEpochSpan);
  for (const Epoch epoch : epochs) {
    if (find_epoch(epoch) != nullptr)
      is_marked[(epoch - get_scale().first_epoch) % kMaxRunEpochSpan] = true;
  }
  return is_marked;
}

std::vector<StripeEntry> Run::list_stripes(RunOrder order, uint64_t first, uint64_t count) const {
  const OrderIndex& index = get_index(order);
  first = std::min(first, index.stripe_count);
  return read_stored_array<StripeEntry>(*file_, index.offset + first * sizeof(StripeEntry),
                                        std::min(count, index.stripe_count - first));
}

std::vector<StripeMatch> Run::find_stripes(RunOrder order,
                                           std::span<const AddressRange> ranges) const {
  const std::vector<NumericAddress>& segments = segment_addresses_[static_cast<size_t>(order)];
  const auto get_segment_end = [&](size_t segment) {
    return segment + 1 < segments.size() ? segments[segment + 1] : kGreatestAddress;
  };
  constexpr uint64_t kSegmentSize = kSegmentStripeCount * sizeof(StripeEntry);
  std::vector<size_t> matching_segments;
  for (size_t segment = 0; segment < segments.size(); ++segment) {
    if (find_overlap(ranges, segments[segment], get_segment_end(segment)) == nullptr) continue;
    matching_segments.push_back(segment);
    prefetch_payload(*file_, get_index(order).offset + segment * kSegmentSize, kSegmentSize);
  }
  std::vector<StripeMatch> matches;
  for (const size_t segment : matching_segments) {
    for (const StripeEntry& entry :
         list_stripes(order, segment * kSegmentStripeCount, kSegmentStripeCount)) {
      if (const AddressRange* range =
              find_overlap(ranges, entry.first_address, entry.last_address)) {
        matches.push_back(
            {entry, range->first <= entry.first_address && entry.last_address <= range->last});
      }
    }
  }
  return matches;
}

void RunFooterWriter::add_epoch(RunEpoch epoch, std::span<const RunBatch> batches) {
  epoch.batch_count = batches.size();
  epochs_.push_back(epoch);
  batches_.insert(batches_.end(), batches.begin(), batches.end());
}

uint64_t RunFooterWriter::write_footer(const EpochScale& scale, PageWriter& writer) const {
  Run::Header header{scale, epochs_.size(), writer.get_offset()};
  write_array(batches_, writer);
  std::vector<NumericAddress> segment_addresses;
  for (size_t order = 0; order < kRunOrders.size(); ++order) {
    Run::OrderIndex& index = header.indexes[order];
    index.offset = writer.get_offset();
    write_array(stripes_[order], writer);
    for (const StripeEntry& entry : stripes_[order]) {
      if (index.stripe_count++ % kSegmentStripeCount == 0)
        segment_addresses.push_back(entry.first_address);
      index.row_count += entry.row_count;
    }
  }
  RunTrailer trailer{.metadata_offset = writer.get_offset()};
  write_array(std::vector{header}, writer);
  write_array(epochs_, writer);
  write_array(segment_addresses, writer);
  trailer.metadata_size = writer.get_offset() - trailer.metadata_offset;
  const uint64_t used_size = (writer.get_offset() + sizeof trailer) % kPagePayloadSize;
  writer.append_payload(std::string((kPagePayloadSize - used_size) % kPagePayloadSize, '\0'));
  trailer.content_checksum = writer.compute_checksum();
  write_array(std::vector{trailer}, writer);
  return trailer.content_checksum;
}

}  // namespace flowstitch::collector
