#include "common/protocol/claim.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <tuple>

#include "common/base/error.h"

namespace flowstitch {
namespace {

auto get_claim_terms(const Claim& claim) {
  return std::tuple(claim.begin_us, claim.end_us, claim.version, claim.retained_share);
}

// The distinct bounds of the ranges of `claims`, ascending.
std::vector<uint64_t> list_claim_bounds(std::span<const Claim> claims) {
  std::vector<uint64_t> bounds;
  bounds.reserve(2 * claims.size());
  for (const Claim& claim : claims)
    bounds.insert(bounds.end(), {claim.range.begin, claim.range.end});
  std::ranges::sort(bounds);
  bounds.erase(std::unique(bounds.begin(), bounds.end()), bounds.end());
  return bounds;
}

// Appends the parts of `claims` in `range`, joined in time. `claims` are ascending by begin_us.
void append_range_claims(std::span<const Claim> claims, const HashRange& range,
                         std::vector<Claim>& results) {
  const size_t first_index = results.size();
  for (const Claim& claim : claims) {
    if (claim.range.begin > range.begin || claim.range.end < range.end) continue;
    const std::span appended = std::span(results).subspan(first_index);
    const auto earlier = std::ranges::find_if(appended, [&](const Claim& result) {
      return result.retained_share == claim.retained_share && claim.begin_us <= result.end_us;
    });
    if (earlier == appended.end()) {
      results.emplace_back(claim).range = range;
    } else {
      earlier->end_us = std::max(earlier->end_us, claim.end_us);
    }
  }
  std::ranges::sort(std::span(results).subspan(first_index));
}

// `claims` belong to one context, and are ascending by begin_us.
void append_context_claims(std::span<const Claim> claims, std::vector<Claim>& results) {
  const std::vector<uint64_t> bounds = list_claim_bounds(claims);
  size_t previous_index = results.size();  // Of the first claim of the preceding range.
  for (size_t bound_index = 1; bound_index < bounds.size(); ++bound_index) {
    const size_t first_index = results.size();
    append_range_claims(claims, {bounds[bound_index - 1], bounds[bound_index]}, results);
    const std::span previous =
        std::span(results).subspan(previous_index, first_index - previous_index);
    if (std::ranges::equal(previous, std::span(results).subspan(first_index), {}, get_claim_terms,
                           get_claim_terms)) {
      for (Claim& claim : previous) claim.range.end = bounds[bound_index];
      results.resize(first_index);
    } else {
      previous_index = first_index;
    }
  }
}

std::vector<uint64_t> decode_claim_bounds(const pb::ClaimTable& table) {
  std::vector<uint64_t> bounds;
  bounds.reserve(table.bound_deltas_size());
  uint64_t bound = 0;
  for (const uint64_t delta : table.bound_deltas()) {
    if (delta > kHashSpaceSize - bound || (delta == 0 && !bounds.empty()))
      throw InputError("claim table has the bound delta {} after the bound {}", delta, bound);
    bounds.push_back(bound += delta);
  }
  return bounds;
}

void check_claim_column_sizes(const pb::ClaimTable& table) {
  const int64_t claim_count =
      std::accumulate(table.claim_counts().begin(), table.claim_counts().end(), int64_t{0});
  if (table.hops_size() != table.claim_counts_size() || table.begin_indexes_size() != claim_count ||
      table.end_offsets_size() != claim_count || table.term_indexes_size() != claim_count) {
    throw InputError("the columns of a claim table differ from its {} contexts and {} claims",
                     table.hops_size(), claim_count);
  }
}

bool can_follow_claim(const Claim& previous, const Claim& claim) {
  if (previous.hops != claim.hops) return previous.hops < claim.hops;
  return previous.range == claim.range ? previous < claim : previous.range.end <= claim.range.begin;
}

}  // namespace

std::vector<Claim> normalize_claims(std::vector<Claim> claims) {
  std::ranges::sort(claims, {}, [](const Claim& claim) {
    return std::tuple(claim.hops, claim.begin_us, claim.version);
  });
  std::vector<Claim> results;
  for (auto first = claims.begin(); first != claims.end();) {
    const auto last = std::ranges::upper_bound(first, claims.end(), first->hops, {}, &Claim::hops);
    append_context_claims({first, last}, results);
    first = last;
  }
  return results;
}

pb::ClaimTable encode_claim_table(std::span<const Claim> claims) {
  pb::ClaimTable table;
  const std::vector<uint64_t> bounds = list_claim_bounds(claims);
  for (size_t index = 0; index < bounds.size(); ++index)
    table.add_bound_deltas(bounds[index] - (index == 0 ? 0 : bounds[index - 1]));
  const auto find_bound_index = [&](uint64_t bound) {
    return static_cast<uint32_t>(std::ranges::lower_bound(bounds, bound) - bounds.begin());
  };
  std::map<decltype(get_claim_terms({})), uint32_t> term_indexes;
  for (const Claim& claim : claims) {
    if (table.hops().empty() || *table.hops().rbegin() != claim.hops) {
      table.add_hops(claim.hops);
      table.add_claim_counts(0);
    }
    ++*table.mutable_claim_counts()->rbegin();
    const auto [entry, is_new] =
        term_indexes.try_emplace(get_claim_terms(claim), table.terms_size());
    if (is_new) {
      pb::ClaimTerms& terms = *table.add_terms();
      terms.set_version(claim.version);
      terms.set_begin_us(claim.begin_us);
      terms.set_end_us(claim.end_us);
      terms.set_retained_share(claim.retained_share);
    }
    const uint32_t begin_index = find_bound_index(claim.range.begin);
    table.add_begin_indexes(begin_index);
    table.add_end_offsets(find_bound_index(claim.range.end) - begin_index);
    table.add_term_indexes(entry->second);
  }
  return table;
}

std::vector<Claim> decode_claim_table(const pb::ClaimTable& table) {
  check_claim_column_sizes(table);
  const std::vector<uint64_t> bounds = decode_claim_bounds(table);
  std::vector<Claim> claims;
  claims.reserve(table.term_indexes_size());
  for (int context_index = 0; context_index < table.hops_size(); ++context_index) {
    for (uint32_t count = table.claim_counts(context_index); count > 0; --count) {
      const auto index = static_cast<int>(claims.size());
      const uint64_t begin_index = table.begin_indexes(index);
      const uint64_t end_index = begin_index + table.end_offsets(index);
      const uint32_t term_index = table.term_indexes(index);
      if (end_index == begin_index || end_index >= bounds.size() ||
          term_index >= static_cast<uint32_t>(table.terms_size())) {
        throw InputError("claim {} has the bound indexes {} and {} of {}, and term index {} of {}",
                         index, begin_index, end_index, bounds.size(), term_index,
                         table.terms_size());
      }
      const pb::ClaimTerms& terms = table.terms(static_cast<int>(term_index));
      const Claim claim{table.hops(context_index), {bounds[begin_index], bounds[end_index]},
                        terms.begin_us(),          terms.end_us(),
                        terms.version(),           terms.retained_share()};
      if (!claims.empty() && !can_follow_claim(claims.back(), claim))
        throw InputError("claim {} is out of order, or overlaps a part of another range", index);
      claims.push_back(claim);
    }
  }
  return claims;
}

}  // namespace flowstitch
