#pragma once

#include <span>
#include <string>
#include <vector>

#include "common/batch/address_range.h"

namespace flowstitch::collector {

struct CustomerPrefix {
  AddressRange range;
  std::string customer;
};

// Longest-prefix match over the prefixes that are in force at one time.
class CustomerTable {
 public:
  struct Customer {
    std::string name;
    // A hash of the name and the addresses that match. Totals are stored under it, so they stay
    // valid exactly as long as no registration changes this customer's addresses.
    uint64_t key = 0;
  };

  // The prefixes must be distinct.
  explicit CustomerTable(std::vector<CustomerPrefix> prefixes);

  // Sorted by name.
  std::span<const Customer> get_customers() const { return customers_; }

  // Returns an index into get_customers(), or its size if no prefix matches.
  size_t find_customer(const NumericAddress& address) const;

 private:
  // The addresses from `starts[i]` up to the next start belong to customer `owners[i]`.
  struct Partition {
    std::vector<__uint128_t> starts;
    std::vector<uint32_t> owners;

    void add_boundary(__uint128_t start, uint32_t owner);
  };

  Partition build_partition(std::span<const CustomerPrefix> prefixes, uint64_t ip_version) const;

  std::vector<Customer> customers_;
  Partition ipv4_partition_;
  Partition ipv6_partition_;
};

}  // namespace flowstitch::collector
