#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

#include "router/memory/zeroed_array.h"

namespace flowstitch::router {

// Finds the keys with the greatest total weights in fixed memory: the Space-Saving algorithm in
// each bucket of an 8-way set-associative table. A key without an entry takes the lightest one of
// its bucket, and inherits its weight but not its Value. With E = get_max_unlisted_weight():
//
// - A Value has only what was added for its key, so counters in it are lower bounds. They lack
//   additions of a total weight of at most E.
// - An entry's weight is an upper bound for its key, and a key without an entry has at most E.
// - E is at most 1/8 of the heaviest bucket's weight, so about the total weight over the capacity.
//
// Only the constructor allocates. Weights saturate at kMaxWeight.
template <typename Key, typename Value>
class HeavyHitterSketch {
 public:
  static constexpr size_t kWayCount = 8;
  static constexpr uint32_t kMaxWeight = (uint32_t{1} << 27) - 1;
  static constexpr size_t kNoEntry = SIZE_MAX;

  // `capacity` is rounded up to a power of two.
  explicit HeavyHitterSketch(size_t capacity)
      : buckets_(std::bit_ceil(std::max(capacity, kWayCount)) / kWayCount),
        entries_(buckets_.size() * kWayCount) {}

  // In all methods, `hash` must be a uniform function of `key`.
  [[gnu::always_inline]] void prefetch(uint64_t hash) const {
    __builtin_prefetch(&buckets_[get_bucket_index(hash)]);
  }

  // Returns the key's Value, which is value-initialized if the key had no entry.
  [[gnu::always_inline]] Value& add_weight(const Key& key, uint64_t hash, uint32_t weight) {
    return add_entry_weight(find_or_insert_entry(key, hash), weight);
  }

  // The next three are the steps of add_weight for a key that has an entry. A batch is faster with
  // all lookups before all updates. The index is kNoEntry, or that of the only entry that may have
  // the key, until the next insertion.
  [[gnu::always_inline]] size_t find_tag(uint64_t hash) const {
    const size_t bucket_index = get_bucket_index(hash);
    const uint32_t* tags = buckets_[bucket_index].tags.data();
    const auto tag = static_cast<int32_t>(get_tag(hash));
    Lanes numbers = ((load_lanes(tags) == tag) & Lanes{1, 2, 3, 4}) |
                    ((load_lanes(tags + kWayCount / 2) == tag) & Lanes{5, 6, 7, 8});
    numbers |= __builtin_shufflevector(numbers, numbers, 2, 3, 0, 1);
    numbers |= __builtin_shufflevector(numbers, numbers, 1, 0, 3, 2);
    const auto way_number = static_cast<uint32_t>(numbers[0]);
    return (bucket_index * kWayCount + way_number - 1) | -static_cast<size_t>(way_number == 0);
  }
  [[gnu::always_inline]] void prefetch_entry(size_t index) const {
    for (size_t offset = 0; offset < sizeof(Entry); offset += kCacheLineSize)
      __builtin_prefetch(reinterpret_cast<const char*>(&entries_[index]) + offset, /*rw=*/1);
  }
  // The entry that a key without one would take.
  [[gnu::always_inline]] size_t find_replaced_entry(uint64_t hash) const {
    return find_lightest_entry(get_bucket_index(hash));
  }
  bool has_key(size_t index, const Key& key) const {
    static_assert(std::has_unique_object_representations_v<Key>);
    return memcmp(&entries_[index].key, &key, sizeof(Key)) == 0;
  }
  [[gnu::always_inline]] Value& add_entry_weight(size_t index, uint32_t weight) {
    uint32_t& state = get_state(index);
    state += std::min(weight, kMaxWeight - (state & kMaxWeight));
    return entries_[index].value;
  }

  // Null if the key has no entry.
  const Value* find(const Key& key, uint64_t hash) const {
    const size_t index = find_tag(hash);
    return index != kNoEntry && has_key(index, key) ? &entries_[index].value : nullptr;
  }

  // Keeps an entry for `key` until clear(). Does nothing if half of its bucket is pinned already,
  // so pins at most double E.
  void pin_key(const Key& key, uint64_t hash) {
    const auto& states = buckets_[get_bucket_index(hash)].states;
    const size_t pinned_count =
        std::ranges::count_if(states, [](uint32_t state) { return state >= kPinnedFlag; });
    if (pinned_count < kWayCount / 2) get_state(find_or_insert_entry(key, hash)) |= kPinnedFlag;
  }

  // Calls visit(const Key&, const Value&, uint32_t weight, bool is_pinned) for each entry.
  template <typename Visitor>
  void visit_entries(Visitor visit) const {
    for (size_t index = 0; index < entries_.size(); ++index) {
      const uint32_t state = buckets_[index / kWayCount].states[index % kWayCount];
      if (state == 0) continue;
      visit(entries_[index].key, entries_[index].value, state & kMaxWeight, state >= kPinnedFlag);
    }
  }

  // The greatest weight that an entry had when it was replaced. 0 means that all counts are exact.
  uint32_t get_max_unlisted_weight() const { return max_unlisted_weight_; }

  void clear() {
    std::fill(buckets_.begin(), buckets_.end(), Bucket{});
    max_unlisted_weight_ = 0;
  }

 private:
  static constexpr uint32_t kPinnedFlag = kMaxWeight + 1;
  static constexpr size_t kCacheLineSize = 64;

  struct alignas(kCacheLineSize) Bucket {
    std::array<uint32_t, kWayCount> tags;    // 0 for an unused way.
    std::array<uint32_t, kWayCount> states;  // The weight, and kPinnedFlag.
  };

  // It spans no more cache lines than its size needs.
  struct alignas(std::min(std::bit_ceil(sizeof(Key) + sizeof(Value)), kCacheLineSize)) Entry {
    Key key;
    Value value;
  };

  using Lanes [[gnu::vector_size(16)]] = int32_t;

  static Lanes load_lanes(const uint32_t* values) {
    Lanes lanes;
    memcpy(&lanes, values, sizeof(lanes));
    return lanes;
  }
  static uint32_t get_tag(uint64_t hash) { return static_cast<uint32_t>(hash >> 32) | 1; }
  size_t get_bucket_index(uint64_t hash) const { return hash & (buckets_.size() - 1); }
  uint32_t& get_state(size_t index) {
    return buckets_[index / kWayCount].states[index % kWayCount];
  }

  [[gnu::always_inline]] size_t find_lightest_entry(size_t bucket_index) const {
    uint32_t least = UINT32_MAX;
#pragma GCC unroll 8
    for (uint32_t way = 0; way < kWayCount; ++way) {
      least = std::min<uint32_t>(least, buckets_[bucket_index].states[way] * kWayCount + way);
    }
    return bucket_index * kWayCount + least % kWayCount;
  }

  [[gnu::always_inline]] size_t find_or_insert_entry(const Key& key, uint64_t hash) {
    size_t index = find_tag(hash);
    if (index != kNoEntry && has_key(index, key)) return index;
    if (index == kNoEntry) index = find_lightest_entry(get_bucket_index(hash));
    buckets_[index / kWayCount].tags[index % kWayCount] = get_tag(hash);
    max_unlisted_weight_ = std::max(max_unlisted_weight_, get_state(index) &= kMaxWeight);
    entries_[index].key = key;
    entries_[index].value = initial_value_;
    return index;
  }

  ZeroedArray<Bucket> buckets_;
  ZeroedArray<Entry> entries_;
  // GCC clears a large Value with a string instruction, which stalls the loads that follow.
  Value initial_value_{};
  uint32_t max_unlisted_weight_ = 0;
};

}  // namespace flowstitch::router
