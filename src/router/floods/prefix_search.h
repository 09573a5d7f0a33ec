#pragma once

#include <span>
#include <vector>

#include "router/floods/flow_history.h"

namespace flowstitch::router {

// How many times its usual rate of new flows a flood prefix has at least.
inline constexpr double kMinFloodFactor = 8;

// Finds the prefixes that describe a rise of new flows. Only the constructor allocates.
class PrefixSearch {
 public:
  struct Window {
    std::span<const SampledFlow> flows;
    double duration = 0;  // In epochs.
    double min_rate = 0;  // By which a prefix must exceed its usual new flows per epoch.
  };

  PrefixSearch(size_t max_flow_count, size_t max_context_count);

  // Returns the longest prefixes whose flows in `window` far exceed their history, unless the other
  // flows of their contexts have risen with them. The result is valid until the next call.
  std::span<const FloodPrefix> find_prefixes(const Window& window, const FlowHistory& history);

 private:
  struct Address {
    AddressBits bits;
    float weight;
    uint16_t flow_index;
  };
  struct Candidate {
    FloodPrefix prefix;
    double usual_rate;
    bool has_evidence;  // Enough for a result.
  };

  void search_addresses(bool is_source, uint8_t ip_version);
  // `addresses` are ascending.
  void search_range(std::span<const Address> addresses, bool is_source);
  bool try_add_candidate(std::span<const Address> addresses, const FloodPrefix& prefix);
  // Fills `prefixes_` and `is_covered_`, and returns the usual rate of the chosen candidates.
  double choose_candidates();
  bool dominates_contexts(double usual_rate);

  Window window_;
  const FlowHistory* history_ = nullptr;
  std::vector<Address> addresses_;
  std::vector<Candidate> candidates_;
  std::vector<FloodPrefix> prefixes_;
  std::vector<bool> is_covered_;  // By index in the window.
  std::vector<bool> is_flooded_;  // By context.
};

}  // namespace flowstitch::router
