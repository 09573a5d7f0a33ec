#pragma once

#include <cstring>
#include <optional>

#include "common/base/shared_bytes.h"
#include "common/batch/address_range.h"
#include "common/protocol/top.h"
#include "common/protocol/top.pb.h"

namespace flowstitch::collector {

// Parses and validates one direction of a report, as far as it is read. Reuses its memory.
class TopReportReader {
 public:
  static constexpr int kMajorityValueCount = 2 * kTopFieldCount;
  static constexpr int kIngressValueCount = 3;

  explicit TopReportReader(TopDirection direction) : direction_(direction) {}

  // Returns false if `bytes` is malformed. The other methods need a true result.
  bool open_report(const SharedBytes& bytes);

  const pb::TopReport& get_report() const { return report_; }
  const pb::TopAddresses& get_list() const { return *list_; }
  int get_address_count() const { return address_count_; }
  NumericAddress get_address(size_t index) const {
    const size_t ipv4_count = list_->ipv4_count();
    const char* bytes = list_->addresses().data();
    if (index < ipv4_count) {
      uint32_t address = 0;
      memcpy(&address, bytes + index * sizeof(address), sizeof(address));
      return {4, uint64_t{be32toh(address)} << kIpv4BitCount};
    }
    IpAddress address;
    memcpy(&address, bytes + ipv4_count * sizeof(uint32_t) + (index - ipv4_count) * sizeof(address),
           sizeof(address));
    return make_numeric_address(address, 6);
  }

  // Both parse at their first call for a report, and return null for malformed columns.
  const pb::TopCounts* read_counts();
  const pb::TopDetails* read_details();

 private:
  TopDirection direction_;
  pb::TopReport report_;
  const pb::TopAddresses* list_ = nullptr;
  int address_count_ = 0;
  pb::TopCounts counts_;
  pb::TopDetails details_;
  std::optional<bool> are_counts_valid_;
  std::optional<bool> are_details_valid_;
};

}  // namespace flowstitch::collector
