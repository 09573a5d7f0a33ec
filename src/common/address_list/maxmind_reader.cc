#include "common/address_list/maxmind_reader.h"

#include <maxminddb.h>

#include <memory>

#include "common/base/error.h"

namespace flowstitch {
namespace {

void check_maxmind_status(int status) {
  if (status != MMDB_SUCCESS) throw InputError("{}", MMDB_strerror(status));
}

std::optional<uint32_t> read_as_number(MMDB_entry_s entry) {
  for (const char* key : {"autonomous_system_number", "asn"}) {
    MMDB_entry_data_s value{};
    if (MMDB_get_value(&entry, &value, key, nullptr) != MMDB_SUCCESS || !value.has_data) continue;
    if (value.type == MMDB_DATA_TYPE_UINT32) return value.uint32;
    if (value.type == MMDB_DATA_TYPE_UINT16) return value.uint16;
    if (value.type == MMDB_DATA_TYPE_UTF8_STRING) {
      return try_parse_as_number({value.utf8_string, value.data_size});
    }
  }
  return std::nullopt;
}

// Lists the leaves of the search tree, in which each level decides one bit of the address.
struct SearchTreeWalker {
  const MMDB_s& database;
  std::vector<AsEntry> entries;
  uint32_t visited_count = 0;

  // `prefix` holds the `depth` bits that lead to the node.
  void visit_node(uint32_t node_number, __uint128_t prefix, uint32_t depth) {
    // ::ffff:0:0/96 and the tunnel prefixes are aliases of the IPv4 subtree at ::/96.
    if (prefix != 0 && node_number == database.ipv4_start_node.node_value) return;
    if (depth >= database.depth || ++visited_count > database.metadata.node_count) {
      throw InputError("the search tree is corrupt");
    }
    MMDB_search_node_s node{};
    check_maxmind_status(MMDB_read_node(&database, node_number, &node));
    const auto visit_child = [&](int bit, uint8_t type, uint64_t child, const MMDB_entry_s& entry) {
      if (type == MMDB_RECORD_TYPE_INVALID) throw InputError("the search tree is corrupt");
      if (type == MMDB_RECORD_TYPE_SEARCH_NODE) visit_node(child, prefix << 1 | bit, depth + 1);
      if (type == MMDB_RECORD_TYPE_DATA) add_entry(entry, prefix << 1 | bit, depth + 1);
    };
    visit_child(0, node.left_record_type, node.left_record, node.left_record_entry);
    visit_child(1, node.right_record_type, node.right_record, node.right_record_entry);
  }

  void add_entry(const MMDB_entry_s& entry, __uint128_t prefix, uint32_t depth) {
    const std::optional<uint32_t> as_number = read_as_number(entry);
    if (!as_number) return;
    if (entries.size() == kMaxAsEntryCount) {
      throw InputError("the database exceeds the limit of {} networks", kMaxAsEntryCount);
    }
    const uint32_t host_bit_count = database.depth - depth;
    const __uint128_t first = prefix << host_bit_count;
    const uint64_t ip_version = host_bit_count <= kIpv4BitCount && first <= UINT32_MAX ? 4 : 6;
    const uint32_t length = get_address_bit_count(ip_version) - host_bit_count;
    entries.push_back(
        {make_prefix_range(convert_to_address(ip_version, first), length), *as_number});
  }
};

}  // namespace

bool is_maxmind_database(std::string_view bytes) {
  return bytes.find("\xAB\xCD\xEFMaxMind.com") != std::string_view::npos;
}

std::vector<AsEntry> read_maxmind_entries(const std::string& path) {
  try {
    MMDB_s database{};
    check_maxmind_status(MMDB_open(path.c_str(), MMDB_MODE_MMAP, &database));
    const std::unique_ptr<MMDB_s, void (*)(MMDB_s*)> closer(&database, MMDB_close);
    SearchTreeWalker walker{database};
    walker.visit_node(0, 0, 0);
    if (walker.entries.empty()) throw InputError("the database has no AS numbers");
    return std::move(walker.entries);
  } catch (const InputError& error) {
    throw InputError("{}: {}", path, error.what());
  }
}

}  // namespace flowstitch
