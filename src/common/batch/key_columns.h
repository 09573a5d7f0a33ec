// Internal to the batch encoder.
#pragma once

#include <cstdint>
#include <vector>

#include "common/batch/address_dictionary.h"

namespace flowstitch {

// The flow keys of one batch, by record index. Each column fits the second-level cache by itself,
// so visiting it in sorted order causes few misses.
class KeyColumns {
 public:
  struct RankedAddresses {
    AddressDictionaryBuilder dictionary;
    std::vector<uint16_t> indexes;  // Into the dictionary, by record index.
  };

  struct Transport {
    uint16_t src_port = 0;
    uint16_t dst_port = 0;
    uint8_t protocol = 0;
    uint8_t ip_version = 0;

    auto operator<=>(const Transport&) const = default;
  };

  explicit KeyColumns(size_t record_count);

  void set_key(size_t index, const NumericKey& key) {
    sources_[index] = {key.source.high, key.source.low};
    destinations_[index] = {key.destination.high, key.destination.low};
    transports_[index] = {key.src_port, key.dst_port, key.protocol,
                          static_cast<uint8_t>(key.source.ip_version)};
  }

  // Returns the record indexes in the order of NumericKey. May be called once.
  std::vector<uint16_t> sort_keys(RankedAddresses& sources, RankedAddresses& destinations);

  const Transport& get_transport(size_t index) const { return transports_[index]; }

 private:
  using AddressBits = std::pair<uint64_t, uint64_t>;

  RankedAddresses sort_by_address(std::vector<AddressBits> addresses,
                                  std::vector<uint16_t>& order) const;

  std::vector<AddressBits> sources_;
  std::vector<AddressBits> destinations_;
  std::vector<Transport> transports_;
};

}  // namespace flowstitch
