// The hash of a raw record, which is equal whether a batch or a run holds it.
#pragma once

#include <span>

#include "common/batch/numeric_key.h"
#include "common/batch/part_columns.h"

namespace flowstitch::collector {

template <int kIpVersion>
uint64_t hash_row_address(const NumericAddress& address) {
  return kIpVersion == 4 ? address.high : mix_hash(mix_hash(6, address.high), address.low);
}

// `ports` is pack_transport of the source port, the protocol and the destination port.
// `repeat_count` earlier rows of the batch have the same key.
inline uint64_t hash_record_head(uint64_t source_hash, uint64_t destination_hash, uint64_t ports,
                                 uint64_t repeat_count, const Context& context, uint32_t version,
                                 uint8_t tcp_flags) {
  const uint64_t key_hash =
      mix_hash(mix_hash(mix_hash(1, source_hash), repeat_count << 40 | ports), destination_hash);
  return mix_hash(mix_hash(key_hash, context.pack() << 8 | tcp_flags), version);
}

inline uint64_t hash_record_counters(uint64_t hash, const Counters& counters) {
  hash = mix_hash(mix_hash(hash, counters.packets), counters.bytes);
  return mix_hash(mix_hash(hash, counters.first_us), counters.last_us);
}

// `ttl` is a result of pack_ttl.
inline uint64_t hash_record_part(uint64_t hash, const Counters& counters, uint64_t ttl) {
  return mix_hash(hash_record_counters(hash, counters), ttl);
}

inline uint64_t hash_record_parts(uint64_t hash, std::span<const RecordPart> parts) {
  for (const RecordPart& part : parts) hash = hash_record_part(hash, part, pack_ttl(part));
  return hash;
}

}  // namespace flowstitch::collector
