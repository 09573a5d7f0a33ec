#include "collector/top/report_reader.h"

#include <algorithm>
#include <cmath>

namespace flowstitch::collector {
namespace {

bool is_valid_count(float count) { return std::isfinite(count) && count >= 0; }

}  // namespace

bool TopReportReader::open_report(const SharedBytes& bytes) {
  are_counts_valid_ = are_details_valid_ = std::nullopt;
  if (!report_.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return false;
  list_ = direction_ == kTopSources ? &report_.sources() : &report_.destinations();
  const size_t size = list_->addresses().size();
  const size_t ipv4_size = list_->ipv4_count() * sizeof(uint32_t);
  if (ipv4_size > size || (size - ipv4_size) % sizeof(IpAddress) != 0) return false;
  address_count_ = static_cast<int>(list_->ipv4_count() + (size - ipv4_size) / sizeof(IpAddress));
  return is_valid_count(report_.flow_count()) && is_valid_count(report_.flow_weight());
}

const pb::TopCounts* TopReportReader::read_counts() {
  if (!are_counts_valid_) {
    are_counts_valid_ = counts_.ParseFromString(list_->counts()) &&
                        counts_.packet_counts_size() == address_count_ &&
                        counts_.byte_counts_size() == address_count_ &&
                        counts_.flow_counts_size() == address_count_ &&
                        counts_.estimated_packet_counts_size() == address_count_ &&
                        std::ranges::all_of(counts_.flow_counts(), is_valid_count);
  }
  return *are_counts_valid_ ? &counts_ : nullptr;
}

const pb::TopDetails* TopReportReader::read_details() {
  if (!are_details_valid_) {
    are_details_valid_ = details_.ParseFromString(list_->details()) &&
                         details_.majorities_size() == kMajorityValueCount * address_count_ &&
                         details_.ingress_ports_size() % kIngressValueCount == 0;
  }
  return *are_details_valid_ ? &details_ : nullptr;
}

}  // namespace flowstitch::collector
