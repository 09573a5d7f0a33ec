#include "collector/query/resumed_rows.h"

#include <algorithm>
#include <bit>

#include "common/api/row_stream.h"
#include "common/base/log.h"
#include "common/batch/byte_io.h"
#include "common/batch/numeric_key.h"

namespace flowstitch::collector {
namespace {

struct RowLimitReached : std::exception {};

uint64_t hash_row_origin(uint64_t hash, const FlowRow& row) {
  const Context& context = row.context;
  hash = mix_hash(hash,
                  uint64_t{context.previous} << 32 | uint64_t{context.router} << 16 | context.next);
  return mix_hash(hash, row.version);
}

uint64_t hash_row_content(uint64_t identity_hash, const FlowRow& row) {
  return mix_hash(mix_hash(identity_hash, row.counters.packets), row.counters.bytes);
}

}  // namespace

DeliveredRows::DeliveredRows(RowKind kind, std::vector<AddressRange> addresses,
                             size_t max_hash_count)
    : kind_(kind),
      max_hash_count_(max_hash_count),
      seed_(generate_hash_seed()),
      segments_(std::move(addresses)) {}

uint64_t DeliveredRows::hash_identity(const FlowRow& row) const {
  uint64_t hash = mix_hash(seed_, row.epoch);
  for (const uint64_t word : std::bit_cast<std::array<uint64_t, sizeof(FlowKey) / 8>>(row.key)) {
    hash = mix_hash(hash, word);
  }
  return kind_ == RowKind::kFlows ? hash : hash_row_origin(hash, row);
}

std::span<const FlowRow> DeliveredRows::select_new_rows(std::span<const FlowRow> rows) {
  new_rows_.clear();
  for (const FlowRow& row : rows) {
    const uint64_t hash = hash_identity(row);
    if (take_earlier_row(row, hash)) {
      omitted_checksum_ += hash_row_content(hash, row);
      continue;
    }
    checksum_ += hash_row_content(hash, row);
    remember_row(row, hash);
    new_rows_.push_back(row);
  }
  return new_rows_;
}

bool DeliveredRows::take_earlier_row(const FlowRow& row, uint64_t hash) {
  // Several records can have one identity.
  for (size_t index = std::ranges::lower_bound(earlier_hashes_, hash) - earlier_hashes_.begin();
       index < earlier_hashes_.size() && earlier_hashes_[index] == hash; ++index) {
    if (is_hash_taken_[index]) continue;
    is_hash_taken_[index] = true;
    return true;
  }
  if (segments_.has_inner_row(row)) return true;
  const auto routers = earlier_groups_.find(row.epoch);
  return routers != earlier_groups_.end() && row.context.router < routers->second.size() &&
         routers->second[row.context.router];
}

void DeliveredRows::remember_row(const FlowRow& row, uint64_t hash) {
  if (segment_) return segments_.add_row(*segment_, row, hash);
  const GroupKey key(row.epoch, row.context.router);
  if (recent_groups_.empty() || recent_groups_.front().key != key) {
    const auto [entry, is_new] = groups_by_key_.try_emplace(key);
    if (is_new) entry->second = recent_groups_.insert(recent_groups_.begin(), Group{key});
    recent_groups_.splice(recent_groups_.begin(), recent_groups_, entry->second);
  }
  recent_groups_.front().hashes.push_back(hash);
  if (++hash_count_ <= max_hash_count_ || recent_groups_.size() == 1) return;
  const Group& oldest = recent_groups_.back();
  const auto [epoch, router] = oldest.key;
  std::vector<bool>& routers = old_groups_[epoch];
  routers.resize(std::max<size_t>(routers.size(), router + 1));
  routers[router] = true;
  hash_count_ -= oldest.hashes.size();
  groups_by_key_.erase(oldest.key);
  recent_groups_.pop_back();
}

void DeliveredRows::start_response() {
  segment_.reset();
  earlier_hashes_ = segments_.start_response();
  for (const Group& group : recent_groups_) {
    earlier_hashes_.insert(earlier_hashes_.end(), group.hashes.begin(), group.hashes.end());
  }
  std::ranges::sort(earlier_hashes_);
  is_hash_taken_.assign(earlier_hashes_.size(), false);
  earlier_groups_ = old_groups_;
  earlier_checksum_ = checksum_;
  omitted_checksum_ = 0;
}

void stream_resumed_rows(const RequestSender& send_request, ApiRequest request, RowKind kind,
                         const FlowRowHandler& handle_rows, std::vector<AddressRange> addresses) {
  request.is_resumable = true;
  auto remaining_count =
      static_cast<size_t>(request.get_integer("limit", 0, INT64_MAX).value_or(INT64_MAX));
  DeliveredRows delivered(kind, std::move(addresses));
  const auto read_segment = [&](FrameType type, std::string_view payload) {
    if (type != FrameType::kSegment) return;
    delivered.set_segment(payload.empty()
                              ? std::nullopt
                              : std::optional(ByteCursor(payload).read_value<SortedSegment>()));
  };
  for (int attempt = 1;; ++attempt) {
    RowStreamDecoder decoder(
        [&](std::span<const FlowRow> rows) {
          rows = delivered.select_new_rows(rows);
          const size_t row_count = std::min(rows.size(), remaining_count);
          remaining_count -= row_count;
          if (row_count > 0) handle_rows(rows.first(row_count));
          if (row_count < rows.size()) throw RowLimitReached();
        },
        read_segment);
    try {
      send_request(request, [&](std::string_view bytes) { decoder.add_bytes(bytes); });
      decoder.check_end();
      break;
    } catch (const RowLimitReached&) {
      return;
    } catch (const InterruptedResponseError& error) {
      if (attempt == kMaxResponseAttemptCount || request.cancellation.stop_requested()) throw;
      log_warning("{}; retrying", error.what());
    }
    delivered.start_response();
    request.parameters.erase("limit");  // Another response would select other rows.
  }
  if (!delivered.is_consistent()) {
    throw UnavailableError(
        "a collector failed during {}, and the next one's rows differ from those already sent; "
        "repeat the request",
        request.path);
  }
}

}  // namespace flowstitch::collector
