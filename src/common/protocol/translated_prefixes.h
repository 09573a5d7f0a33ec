#pragma once

#include <vector>

#include "common/base/context.h"
#include "common/flow/record.h"
#include "common/protocol/translator.pb.h"

namespace flowstitch {

// The addresses that translated packets have had. Beyond kMaxPrefixCount prefixes, the two nearest
// are replaced by one that contains both, so the set never loses an address.
class TranslatedPrefixes {
 public:
  static constexpr size_t kMaxPrefixCount = 64;

  // Adds the end of `sent` that differs from `received`; if both do, the source.
  void add_translation(const FlowKey& received, const FlowKey& sent);
  // Throws InputError.
  void add_prefixes(const pb::Translator& translator);

  bool operator==(const TranslatedPrefixes&) const = default;
  bool is_empty() const { return prefixes_.empty(); }
  bool matches_key(const FlowKey& key) const;
  pb::Translator encode_prefixes(RouterId router) const;

 private:
  struct Prefix {
    bool is_source;
    bool is_ipv6;
    __uint128_t bits;  // An IPv4 address occupies the upper 32. Those after `length` are 0.
    int length;

    auto operator<=>(const Prefix&) const = default;
  };

  static Prefix make_host_prefix(const FlowKey& key, bool is_source);
  // The length of the longest prefix that contains both, or -1 if none does.
  static int get_common_length(const Prefix& first, const Prefix& second);
  bool contains_prefix(const Prefix& prefix) const;
  void add_prefix(Prefix prefix);

  std::vector<Prefix> prefixes_;  // Sorted and disjoint.
};

}  // namespace flowstitch
