// What the answer to a sampled query says about the samples that it rests on.
#pragma once

#include <map>
#include <string>

#include "collector/query/cluster_scanner.h"

namespace flowstitch::collector {

// Makes a shard answer with its pb::SampleDirectory instead of groups.
inline constexpr const char* kSampleDirectoryParameter = "sample_directory";

struct SampleStatement {
  std::string json;           // An object. See docs/edge-sample.md.
  double observed_share = 0;  // Of the time of the edge routers that the query concerns.
  std::map<uint64_t, std::string> port_names;
  uint64_t max_threshold = 0;
  Epoch first_stated_epoch = 0;  // The earlier ones count as absent, because they expire soon.
};

// Of the local shard, with what the query of `scanner` needs.
std::string encode_sample_directory(const ClusterScanner& scanner);

// Call it before the scan: the samples only grow, so it then holds for the answer unless
// check_samples_retained fails afterwards. Both throw UnavailableError.
SampleStatement make_sample_statement(const ClusterScanner& scanner);
void check_samples_retained(const ClusterScanner& scanner, const SampleStatement& statement);

}  // namespace flowstitch::collector
