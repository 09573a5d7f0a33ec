#include "router/sampling/record_store.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "common/base/error.h"
#include "common/base/invariant.h"

namespace flowstitch::router {
namespace {

constexpr uint64_t kTableFormat = 0x0000'0002'4254'5346;  // "FSTB" and version 2, little-endian.
constexpr uint64_t kTableFormatWithoutFloods = kTableFormat - (uint64_t{1} << 32);

uint32_t validate_capacity(uint32_t capacity) {
  if (capacity == 0 || capacity > RecordStore::kMaxCapacity) {
    throw InputError("a flow table holds 1 to {} records per epoch, not {}",
                     RecordStore::kMaxCapacity, capacity);
  }
  return capacity;
}

FlowKey attach_context(FlowKey key, ContextIndex context) {
  key.padding = context;
  return key;
}

}  // namespace

// Node 0 is unused, and write_parts needs the new nodes of a record before it frees the old ones.
size_t RecordStore::compute_node_count(uint32_t pool_capacity) {
  return pool_capacity == 0 ? 0 : size_t{pool_capacity} + kMaxPartCount;
}

size_t RecordStore::compute_size(uint32_t capacity, uint32_t pool_capacity, size_t flood_capacity) {
  return sizeof(Header) + flood_capacity * sizeof(FloodStatus) +
         capacity * (sizeof(Slot) + sizeof(SlotDetails)) +
         compute_node_count(pool_capacity) * sizeof(Node);
}

RecordStore::RecordStore(uint32_t capacity, uint32_t pool_capacity, const std::string& path)
    : memory_(compute_size(validate_capacity(capacity), pool_capacity, kMaxFloodCount), path),
      header_(reinterpret_cast<Header*>(memory_.data())) {
  CHECK_INVARIANT(compute_node_count(pool_capacity) <= size_t{1} << 24,
                  "a pool of {} parts exceeds a PartLink", pool_capacity);
  memory_.allocate_at(header_);
  *header_ = {kTableFormat, capacity, pool_capacity};
  locate_arrays();
}

RecordStore::RecordStore(const std::string& path, size_t context_count)
    : memory_(path), header_(reinterpret_cast<Header*>(memory_.data())) {
  memory_.allocate_at(header_);
  if (header_->format == kTableFormatWithoutFloods) header_->flood_count = 0;
  validate_header();
  locate_arrays();
  used_slot_count_ = header_->used_slot_count;
  for (SlotIndex slot = 0; slot < used_slot_count_; ++slot) {
    memory_.allocate_at(&slots_[slot]);
    memory_.allocate_at(&details_[slot]);
  }
  for (NodeIndex node = 1; node <= header_->last_used_node; ++node)
    memory_.allocate_at(&nodes_[node]);
  undo_interrupted_write();
  rebuild_free_lists(context_count);
}

size_t RecordStore::get_flood_capacity() const {
  return header_->format == kTableFormat ? kMaxFloodCount : 0;
}

bool RecordStore::try_add_flood(const Flood& flood) {
  if (header_->flood_count == get_flood_capacity()) return false;
  get_flood_array()[header_->flood_count] = {flood};
  order_stores();
  store_in_order(header_->flood_count, header_->flood_count + 1);
  return true;
}

void RecordStore::locate_arrays() {
  capacity_ = header_->capacity;
  slots_ = reinterpret_cast<Slot*>(get_flood_array() + get_flood_capacity());
  nodes_ = reinterpret_cast<Node*>(slots_ + capacity_);
  details_ = reinterpret_cast<SlotDetails*>(nodes_ + compute_node_count(header_->pool_capacity));
}

void RecordStore::validate_header() const {
  const Header& header = *header_;
  if (header.format != kTableFormat && header.format != kTableFormatWithoutFloods) {
    throw Error("the table has the format {:#x}, expected {:#x}", header.format, kTableFormat);
  }
  if (compute_size(validate_capacity(header.capacity), header.pool_capacity, get_flood_capacity()) >
          memory_.size() ||
      header.flood_count > get_flood_capacity() || header.used_slot_count > header.capacity ||
      header.last_used_node >= std::max<size_t>(compute_node_count(header.pool_capacity), 1)) {
    throw Error("the table's header does not match its size of {} bytes", memory_.size());
  }
}

void RecordStore::undo_interrupted_write() {
  UndoEntry& undo = header_->undo;
  if (undo.slot >= used_slot_count_) return;
  slots_[undo.slot].newest_part = undo.newest_part;
  details_[undo.slot].link = undo.link;
  order_stores();
  store_in_order(undo.slot, kNoSlot);
}

void RecordStore::rebuild_free_lists(size_t context_count) {
  std::vector<bool> is_used(header_->last_used_node + 1);
  for (SlotIndex slot = used_slot_count_; slot-- > 0;) {
    if (slots_[slot].newest_part.get_packet_count() == 0 || get_context(slot) >= context_count ||
        is_standby(slot)) {
      add_free_slot(slot);
      continue;
    }
    ++record_count_;
    size_t part_count = 1;
    for (NodeIndex node = details_[slot].link.first_node; node != kNoNode;
         node = nodes_[node].next) {
      if (node >= is_used.size() || is_used[node] || ++part_count > kMaxPartCount) {
        throw Error("slot {} of the table has an invalid list of parts", slot);
      }
      is_used[node] = true;
      ++pooled_part_count_;
    }
    details_[slot].link.part_count = part_count;
  }
  for (NodeIndex node = header_->last_used_node; node != kNoNode; --node) {
    if (!is_used[node]) nodes_[node].next = std::exchange(first_free_node_, node);
  }
}

SlotIndex RecordStore::allocate_slot(const FlowKey& key, ContextIndex context, FlowHash hash,
                                     uint32_t version) {
  SlotIndex slot = first_free_slot_;
  if (slot == kNoSlot) {
    slot = used_slot_count_++;
    memory_.allocate_at(&slots_[slot]);
    memory_.allocate_at(&details_[slot]);
    header_->used_slot_count = used_slot_count_;
  } else {
    first_free_slot_ = details_[slot].version;
  }
  ++record_count_;
  slots_[slot] = {attach_context(key, context), PackedPart(0, kBodyStage)};
  details_[slot] = {hash, version, {kNoNode, 1}};
  order_stores();
  return slot;
}

void RecordStore::free_slot(SlotIndex slot) {
  const NodeIndex first_node = details_[slot].link.first_node;
  add_free_slot(slot);
  free_nodes(first_node);
  --record_count_;
}

void RecordStore::free_standby_slots() {
  visit_slots([this](SlotIndex slot) {
    if (is_standby(slot)) free_slot(slot);
  });
}

void RecordStore::add_free_slot(SlotIndex slot) {
  slots_[slot].newest_part.clear_packet_count();
  order_stores();
  details_[slot].version = std::exchange(first_free_slot_, slot);
  details_[slot].link = {kNoNode, 0};
}

RecordStore::NodeIndex RecordStore::allocate_node(const PackedPart& part, NodeIndex next) {
  NodeIndex node = first_free_node_;
  if (node == kNoNode) {
    node = ++header_->last_used_node;
    CHECK_INVARIANT(node < compute_node_count(header_->pool_capacity),
                    "part {} exceeds the pool of {}", node, header_->pool_capacity);
    memory_.allocate_at(&nodes_[node]);
  } else {
    first_free_node_ = nodes_[node].next;
  }
  ++pooled_part_count_;
  nodes_[node] = {part, next};
  return node;
}

void RecordStore::free_nodes(NodeIndex first) {
  for (; first != kNoNode; --pooled_part_count_) {
    const NodeIndex next = std::exchange(nodes_[first].next, first_free_node_);
    first_free_node_ = std::exchange(first, next);
  }
}

void RecordStore::read_parts(SlotIndex slot, PartList& parts) const {
  parts.assign(1, slots_[slot].newest_part.unpack());
  for (NodeIndex node = details_[slot].link.first_node; node != kNoNode; node = nodes_[node].next) {
    parts.push_back(nodes_[node].part.unpack());
  }
  std::ranges::reverse(parts);
}

void RecordStore::write_parts(SlotIndex slot, const PartList& parts) {
  NodeIndex first_node = kNoNode;
  for (size_t index = 0; index + 1 < parts.size(); ++index) {
    first_node = allocate_node(PackedPart(parts[index]), first_node);
  }
  const NodeIndex former_node = details_[slot].link.first_node;
  replace_parts(slot, {first_node, static_cast<uint8_t>(parts.size())}, PackedPart(parts.back()));
  free_nodes(former_node);
}

void RecordStore::append_part(SlotIndex slot, const PackedPart& part) {
  PackedPart ended_part = slots_[slot].newest_part;
  ended_part.set_stage(kEndedStage);
  PartLink link = details_[slot].link;
  link.first_node = allocate_node(ended_part, link.first_node);
  ++link.part_count;
  replace_parts(slot, link, part);
}

void RecordStore::replace_parts(SlotIndex slot, PartLink link, PackedPart newest_part) {
  UndoEntry& undo = header_->undo;
  undo.link = details_[slot].link;
  undo.newest_part = slots_[slot].newest_part;
  newest_part.add_tcp_flags(undo.newest_part.get_tcp_flags());
  order_stores();
  store_in_order(undo.slot, slot);
  order_stores();
  details_[slot].link = link;
  slots_[slot].newest_part = newest_part;
  order_stores();
  store_in_order(undo.slot, kNoSlot);
  order_stores();
}

void RecordStore::release_slots_from(SlotIndex slot) {
  header_->used_slot_count = used_slot_count_ = std::min(slot, used_slot_count_);
  order_stores();
  memory_.release_range(slots_ + used_slot_count_, slots_ + capacity_);
  memory_.release_range(details_ + used_slot_count_, details_ + capacity_);
}

void RecordStore::grow_capacity(uint32_t capacity) {
  RecordStore grown(capacity, 0);
  std::copy_n(slots_, used_slot_count_, grown.slots_);
  std::copy_n(details_, used_slot_count_, grown.details_);
  grown.record_count_ = grown.used_slot_count_ = used_slot_count_;
  *this = std::move(grown);
}

FlowKey RecordStore::get_key(SlotIndex slot) const { return attach_context(slots_[slot].key, 0); }

Counters RecordStore::sum_parts(SlotIndex slot) const {
  Counters total = slots_[slot].newest_part.unpack();
  for (NodeIndex node = details_[slot].link.first_node; node != kNoNode; node = nodes_[node].next) {
    add_counters(nodes_[node].part.unpack(), total);
  }
  return total;
}

void RecordStore::read_record(SlotIndex slot, int64_t epoch_start_us, FlowRecord& record) const {
  const auto unpack_part = [epoch_start_us](const PackedPart& packed) {
    RecordPart part = packed.unpack();
    part.first_us += epoch_start_us;
    part.last_us += epoch_start_us;
    return part;
  };
  record.key = slots_[slot].key;
  record.key.padding = 0;
  record.tcp_flags = slots_[slot].newest_part.get_tcp_flags();
  record.version = details_[slot].version;
  record.parts.resize(1);
  record.parts[0] = unpack_part(slots_[slot].newest_part);
  for (NodeIndex node = details_[slot].link.first_node; node != kNoNode; node = nodes_[node].next) {
    record.parts.push_back(unpack_part(nodes_[node].part));
  }
  std::ranges::reverse(record.parts);
}

}  // namespace flowstitch::router
