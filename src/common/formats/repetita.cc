// A Repetita file is a sequence of sections: a line "NAME ROW_COUNT", a header line and the rows.
#include <algorithm>
#include <functional>

#include "common/base/error.h"
#include "common/formats/importers.h"
#include "common/formats/number.h"
#include "common/formats/text.h"

namespace flowstitch {
namespace {

using Fields = std::vector<std::string_view>;

// The leading fields of edge and demand rows. Node rows start with the label too.
enum Field : size_t { kLabel, kSourceToken, kTargetToken, kValueToken, kFieldCount };

struct Section {
  std::string_view name;
  size_t min_field_count = 0;
  std::function<void(const Fields&)> handle_row;
};

void split_fields(std::string_view line, Fields& fields) {
  const auto is_blank = [](char byte) { return byte == ' ' || byte == '\t'; };
  fields.clear();
  for (line = trim_spaces(line); !line.empty();
       line = trim_spaces(line.substr(fields.back().size()))) {
    fields.emplace_back(line.begin(), std::ranges::find_if(line, is_blank));
    if (fields.size() == kFieldCount) return;
  }
}

bool is_section_start(const Fields& fields, std::string_view section_name) {
  return fields.size() == 2 && fields[0] == section_name;
}

void read_sections(std::string_view text, std::initializer_list<Section> sections) {
  size_t line_number = 0;
  Fields fields;
  const auto read_row = [&] {
    fields.clear();
    for (; fields.empty() && !text.empty(); ++line_number) split_fields(take_line(text), fields);
    return !fields.empty();
  };
  try {
    for (const Section& section : sections) {
      if (!read_row() || !is_section_start(fields, section.name)) {
        throw InputError("expected \"{} ROW_COUNT\"", section.name);
      }
      const uint32_t row_count =
          convert_to_integer(parse_number(fields[1], "row count"), "row count", 0);
      if (!read_row() || fields[kLabel] != "label") throw InputError("expected a column header");
      for (uint32_t row_index = 0; row_index < row_count; ++row_index) {
        if (!read_row() || fields.size() < section.min_field_count) {
          throw InputError("expected {} row {} of {}, with at least {} fields", section.name,
                           row_index + 1, row_count, section.min_field_count);
        }
        section.handle_row(fields);
      }
    }
    if (read_row()) throw InputError("the section has more rows than it declares");
  } catch (const InputError& error) {
    throw InputError("line {}: {}", line_number, error.what());
  }
}

}  // namespace

bool has_repetita_section(std::string_view text, std::string_view section_name) {
  Fields fields;
  split_fields(take_line(text), fields);
  return is_section_start(fields, section_name) && trim_spaces(text).starts_with("label");
}

GraphBuilder parse_repetita_graph(std::string_view text) {
  GraphBuilder builder;
  size_t node_count = 0;
  const auto add_node = [&](const Fields& fields) {
    builder.add_node(std::to_string(node_count++), fields[kLabel]);
  };
  const auto add_edge = [&](const Fields& fields) {
    builder.add_edge(fields[kSourceToken], fields[kTargetToken],
                     parse_number(fields[kValueToken], "weight"), EdgeDirection::kDirected);
  };
  read_sections(text, {{"NODES", 1, add_node}, {"EDGES", kFieldCount, add_edge}});
  return builder;
}

std::vector<Demand> parse_repetita_demands(std::string_view text, size_t router_count) {
  const auto parse_index = [&](std::string_view field) {
    return static_cast<RouterId>(convert_to_integer(parse_number(field, "node index"), "node index",
                                                    0, static_cast<uint32_t>(router_count - 1)));
  };
  std::vector<Demand> demands;
  const auto add_demand = [&](const Fields& fields) {
    demands.push_back({parse_index(fields[kSourceToken]), parse_index(fields[kTargetToken]),
                       parse_number(fields[kValueToken], "bw")});
  };
  read_sections(text, {{"DEMANDS", kFieldCount, add_demand}});
  return demands;
}

}  // namespace flowstitch
