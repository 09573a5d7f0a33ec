#include "collector/replication/snapshot_cache.h"

#include <algorithm>

namespace flowstitch::collector {
namespace {

constexpr size_t kMinCachedSnapshotCount = 2;  // A merge reads an epoch and its predecessor.
constexpr size_t kMaxCachedSnapshotCount = 128;
constexpr size_t kMaxCachedCopyBytes = size_t{64} << 20;

Epoch get_entry_epoch(const SnapshotCache::Entry& entry) { return entry.snapshot->epoch; }

}  // namespace

SnapshotCache::Entry SnapshotCache::find_entry(Epoch epoch) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = std::ranges::find(entries_, epoch, get_entry_epoch);
  return entry == entries_.end() ? Entry() : *entry;
}

void SnapshotCache::add_entry(Entry entry) {
  std::list<Entry> removed;  // Destroyed after the lock is released.
  const std::scoped_lock lock(mutex_);
  move_entry(entry.snapshot->epoch, removed);
  entries_.push_front(std::move(entry));
  size_t total_bytes = 0;
  auto end = entries_.begin();
  for (size_t count = 0; end != entries_.end() && count < kMaxCachedSnapshotCount; ++end, ++count) {
    total_bytes += end->copied_bytes;
    if (count >= kMinCachedSnapshotCount && total_bytes > kMaxCachedCopyBytes) break;
  }
  removed.splice(removed.end(), entries_, end, entries_.end());
}

void SnapshotCache::remove_epoch(Epoch epoch) {
  std::list<Entry> removed;
  const std::scoped_lock lock(mutex_);
  move_entry(epoch, removed);
}

void SnapshotCache::move_entry(Epoch epoch, std::list<Entry>& destination) {
  const auto entry = std::ranges::find(entries_, epoch, get_entry_epoch);
  if (entry != entries_.end()) destination.splice(destination.end(), entries_, entry);
}

}  // namespace flowstitch::collector
