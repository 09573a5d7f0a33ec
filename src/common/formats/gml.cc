// GML is a list of `key value` pairs, where a value is a number, a "string" or a [ list ].
#include <algorithm>
#include <optional>
#include <pugixml.hpp>

#include "common/base/error.h"
#include "common/formats/importers.h"
#include "common/formats/text.h"

namespace flowstitch {
namespace {

constexpr std::string_view kSpaces = " \t\r\n";
constexpr std::string_view kTokenEnds = " \t\r\n[]\"";

struct Entry {
  std::string_view key;
  std::string_view value;  // Without quotes.
  bool is_list = false;
};

class GmlReader {
 public:
  explicit GmlReader(std::string_view text) : text_(text), remaining_(text) {}

  // Returns the next entry of the list at `depth`, where 0 is the file, or nothing at its end.
  // Skips the unread entries of deeper lists.
  std::optional<Entry> read_entry(size_t depth) {
    while (depth_ > depth) read_next_entry();
    return read_next_entry();
  }

  size_t get_line_number() const {
    return 1 + std::ranges::count(text_.substr(0, text_.size() - remaining_.size()), '\n');
  }

 private:
  std::optional<Entry> read_next_entry() {
    const std::string_view key = read_token();
    if (key.empty() && depth_ == 0) return {};
    if (key == "]" && depth_ > 0) {
      --depth_;
      return {};
    }
    if (key.empty() || key == "[" || key == "]") throw InputError("brackets are not balanced");
    const std::string_view value = read_token();
    if (value.empty() || value == "]") throw InputError("key {} has no value", quote_text(key));
    if (value == "[" && ++depth_ > kMaxNestingDepth) {
      throw InputError("lists are nested more than {} levels deep", kMaxNestingDepth);
    }
    return Entry{key, value[0] == '"' ? value.substr(1, value.size() - 2) : value, value == "["};
  }

  // Returns an empty string at the end of the text.
  std::string_view read_token() {
    take_prefix(remaining_.find_first_not_of(kSpaces));
    while (remaining_.starts_with('#')) {
      take_line(remaining_);
      take_prefix(remaining_.find_first_not_of(kSpaces));
    }
    if (!remaining_.starts_with('"')) {
      return take_prefix(std::max<size_t>(remaining_.find_first_of(kTokenEnds), 1));
    }
    const size_t closing_offset = remaining_.find('"', 1);
    if (closing_offset == std::string_view::npos) throw InputError("a string is not closed");
    return take_prefix(closing_offset + 1);
  }

  std::string_view take_prefix(size_t size) {
    const std::string_view prefix = remaining_.substr(0, size);
    remaining_.remove_prefix(prefix.size());
    return prefix;
  }

  std::string_view text_;
  std::string_view remaining_;
  size_t depth_ = 0;
};

constexpr size_t kGraphDepth = 1;
constexpr size_t kElementDepth = 2;

struct GmlEdge {
  std::string_view source_id;
  std::string_view target_id;
  double weight = 1;
};

// GML strings escape characters as XML does, for example "Z&#252;rich".
std::string decode_entities(std::string_view text) {
  if (text.find('<') != std::string_view::npos) return std::string(text);
  pugi::xml_document fragment;
  fragment.load_buffer(text.data(), text.size(), pugi::parse_fragment | pugi::parse_escapes,
                       pugi::encoding_utf8);
  return fragment.child_value();
}

void read_node(GmlReader& reader, GraphBuilder& builder) {
  std::string_view id;
  std::string_view label;
  while (const auto entry = reader.read_entry(kElementDepth)) {
    if (entry->is_list) continue;
    if (entry->key == "id") id = entry->value;
    if (label.empty() && is_label_attribute(entry->key)) label = entry->value;
  }
  if (id.empty()) throw InputError("a node has no id");
  builder.add_node(id, decode_entities(label));
}

GmlEdge read_edge(GmlReader& reader) {
  GmlEdge edge;
  GraphAttributes attributes;
  while (const auto entry = reader.read_entry(kElementDepth)) {
    if (entry->key == "source") edge.source_id = entry->value;
    if (entry->key == "target") edge.target_id = entry->value;
    attributes.emplace_back(entry->key, entry->value);
  }
  edge.weight = select_edge_weight(std::move(attributes));
  return edge;
}

// Advances `reader` into the next top-level graph. Returns false if there is none.
bool find_graph(GmlReader& reader) {
  while (const auto entry = reader.read_entry(0)) {
    if (entry->is_list && entry->key == "graph") return true;
  }
  return false;
}

GraphBuilder read_graph(GmlReader& reader) {
  if (!find_graph(reader)) throw InputError("expected a graph list");
  GraphBuilder builder;
  std::vector<GmlEdge> edges;
  EdgeDirection direction = EdgeDirection::kUnstated;
  while (const auto entry = reader.read_entry(kGraphDepth)) {
    if (entry->key == "directed") {
      direction = entry->value == "1" ? EdgeDirection::kDirected : EdgeDirection::kUndirected;
    }
    if (entry->is_list && entry->key == "node") read_node(reader, builder);
    if (entry->is_list && entry->key == "edge") edges.push_back(read_edge(reader));
  }
  if (find_graph(reader)) throw InputError("expected exactly one graph list");
  for (const GmlEdge& edge : edges) {
    builder.add_edge(edge.source_id, edge.target_id, edge.weight, direction);
  }
  return builder;
}

}  // namespace

bool is_gml(std::string_view text) {
  constexpr size_t kMaxPreambleBytes = 65536;
  GmlReader reader(text.substr(0, kMaxPreambleBytes));
  try {
    return find_graph(reader);
  } catch (const InputError&) {
    return false;
  }
}

GraphBuilder parse_gml(std::string_view text) {
  GmlReader reader(text);
  try {
    return read_graph(reader);
  } catch (const InputError& error) {
    throw InputError("line {}: {}", reader.get_line_number(), error.what());
  }
}

}  // namespace flowstitch
