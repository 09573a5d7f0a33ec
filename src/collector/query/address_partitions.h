// Divides an aggregation by ranges of one of its key addresses. Runs are sorted by address, so the
// ranges together read each row about twice, however many they are.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "collector/query/cluster_scanner.h"

namespace flowstitch::collector {

// Restricts a shard's rows to one partition. Release 0.6.0 refuses it.
inline constexpr const char* kPartitionParameter = "address_partition";

// Adds the test that the parameter states, if `request` has it. Throws InputError.
void apply_address_partition(const ApiRequest& request, Query& query);

class AddressPartitioner {
 public:
  static bool is_applicable(const Query& query);
  // Requires is_applicable. Returns nothing unless runs hold some of the period.
  static std::optional<AddressPartitioner> create_partitioner(const ClusterScanner& scanner);

  bool is_finished() const { return position_ >= get_end_position(); }
  // The scanner of the next partition.
  ClusterScanner take_partition();
  // Sizes the next partition from the memory that all groups of the last one took.
  void adapt_size(size_t group_bytes);

 private:
  AddressPartitioner(const ClusterScanner& scanner, KeyField key,
                     std::vector<NumericAddress> samples, double sample_row_count);

  double get_end_position() const { return static_cast<double>(samples_.size()); }
  NumericAddress find_address(double position) const;

  const ClusterScanner& scanner_;
  KeyField key_;
  std::vector<NumericAddress> samples_;  // Ascending, with about equally many rows between them.
  // A position is an index into samples_, whose fraction interpolates.
  double position_ = 0;
  double step_ = 0;
  NumericAddress first_address_;  // Of the next partition.
};

}  // namespace flowstitch::collector
