// FRR 8.4's JSON keeps only one LSP of each level and one neighbor of each LSP, so this reads text.
#include <algorithm>
#include <charconv>
#include <optional>
#include <vector>

#include "common/base/error.h"
#include "common/formats/text.h"
#include "common/igp/frr_reader.h"

namespace flowstitch {
namespace {

constexpr size_t kPrintedNameBytes = 14;  // FRR truncates hostnames, so they can be ambiguous.
constexpr size_t kSuffixBytes = 6;        // ".PP-FF": the pseudonode and fragment numbers.

struct LspHeader {
  int level = 0;
  std::string name;  // A hostname or system id, and the suffix.
  uint32_t sequence_number = 0;
  uint32_t checksum = 0;
  bool is_purged = false;

  auto operator<=>(const LspHeader&) const = default;
};

struct LspFragment {
  LspHeader header;
  bool is_own = false;
  Lsa lsa;
  std::set<std::string> area_addresses;
};

uint32_t parse_number(std::string_view text, int base) {
  uint32_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base);
  if (error != std::errc() || end != text.end()) {
    throw InputError("{} in the IS-IS database is not a number of base {}", quote_text(text), base);
  }
  return number;
}

// Parses "NAME.PP-FF [*] LENGTH 0xSEQUENCE 0xCHECKSUM HOLDTIME ATT/P/OL" from its end.
std::optional<LspFragment> parse_lsp_header(std::string_view line, int level) {
  const auto take_last_word = [&] {
    const std::string_view word = line.substr(line.rfind(' ') + 1);
    line = trim_spaces(line.substr(0, line.size() - word.size()));
    return word;
  };
  const std::string_view bits = take_last_word();
  const std::string_view holdtime = take_last_word();
  const std::string_view checksum = take_last_word();
  const std::string_view sequence = take_last_word();
  if (!checksum.starts_with("0x") || !sequence.starts_with("0x")) return std::nullopt;
  take_last_word();
  LspFragment fragment{.is_own = line.ends_with(" *")};
  if (fragment.is_own) take_last_word();
  if (line.size() <= kSuffixBytes) throw InputError("LSP id {} is too short", quote_text(line));
  fragment.header = {level, std::string(line), parse_number(sequence.substr(2), 16),
                     parse_number(checksum.substr(2), 16), holdtime.starts_with('(')};
  fragment.lsa = {.sequence_number = fragment.header.sequence_number,
                  .is_overloaded = bits.ends_with('1'),
                  .is_border = level == 1 && bits.starts_with('1')};
  return fragment;
}

// Lines such as "  Extended Reachability: 0000.0000.0002.00 (Metric: 10)". Other topologies than
// the standard one are ignored.
void parse_lsp_tlv(std::string_view line, LspFragment& fragment) {
  const size_t colon = line.find(": ");
  if (colon == std::string_view::npos) return;
  const std::string_view label = line.substr(2, colon - 2);
  const std::string_view value = line.substr(colon + 2);
  if (label == "Area Address") {
    fragment.area_addresses.emplace(value);
  } else if (label == "Extended Reachability" || label == "IS Reachability") {
    constexpr std::string_view kExample = "0000.0000.0002.00 (Metric: ";
    if (value.size() <= kExample.size() || !value.ends_with(')')) {
      throw InputError("the IS-IS neighbor {} is not an id and a metric", quote_text(value));
    }
    const IgpId system = parse_router_id(Igp::kIsis, value.substr(0, 14));
    const uint32_t pseudonode = parse_number(value.substr(15, 2), 16);
    const uint32_t cost =
        parse_number(value.substr(kExample.size(), value.size() - kExample.size() - 1), 10);
    fragment.lsa.links.insert(
        pseudonode == 0 ? LsaLink{LsaLink::Type::kRouter, system, cost}
                        : LsaLink{LsaLink::Type::kTransitNetwork, system << 8 | pseudonode, cost});
  } else if (label.ends_with(" Reachability") && label.find("IP") != std::string_view::npos) {
    fragment.lsa.links.insert({LsaLink::Type::kStubNetwork, std::hash<std::string_view>()(value)});
  }
}

// The output of `show isis database`, with or without `detail`.
std::vector<LspFragment> parse_lsps(std::string_view text) {
  std::vector<LspFragment> fragments;
  int level = 0;
  bool has_instance_ended = false;
  while (!text.empty()) {
    const std::string_view line = take_line(text);
    if (line.starts_with("  ")) {
      if (!fragments.empty()) parse_lsp_tlv(line, fragments.back());
    } else if (auto fragment = parse_lsp_header(line, level)) {
      if (has_instance_ended) throw InputError("isisd has several instances with a database");
      fragments.push_back(std::move(*fragment));
    } else if (line.starts_with("IS-IS Level-")) {
      level = line.starts_with("IS-IS Level-1") ? 1 : 2;
    } else if (line.starts_with("Area ")) {
      has_instance_ended = !fragments.empty();
    }
  }
  return fragments;
}

// The digits of an area address of up to 4 bytes, such as 0x490001, and otherwise a hash. Never 0.
AreaId make_area_id(std::string_view address) {
  AreaId id = 0;
  for (const char digit : address) {
    if (digit != '.') id = (id << 4) + (id >> 28) * 0x9E3779B1 + parse_number({&digit, 1}, 16);
  }
  return std::max<AreaId>(id, 1);
}

class IsisReader : public FrrReader {
 public:
  LinkStateDatabase read_database(const CommandRunner& run_command) override {
    std::multiset<LspHeader> headers;
    for (LspFragment& fragment : parse_lsps(run_command("show isis database"))) {
      headers.insert(std::move(fragment.header));
    }
    std::erase_if(fragments_, [&](const auto& entry) {
      const auto header = headers.find(entry.second.header);
      if (header == headers.end()) return true;
      headers.erase(header);
      return false;
    });
    // The cached hostnames may be outdated. An LSP that changes meanwhile is fetched twice.
    fetch_fragments(run_command, headers);
    if (!headers.empty()) {
      read_hostnames(run_command);
      fetch_fragments(run_command, headers);
    }
    return join_fragments();
  }

  // isisd searches its list of hostnames for each line.
  int64_t get_listing_cost_us() const override {
    return static_cast<int64_t>(fragments_.size() * (2000 + 9 * systems_.size() / 2) / 1000);
  }

 private:
  // The level, the system id, and the pseudonode and fragment numbers.
  using FragmentKey = std::tuple<int, IgpId, uint32_t, uint32_t>;

  void read_hostnames(const CommandRunner& run_command) {
    systems_.clear();
    for (const auto& [id, hostname] : read_isis_hostnames(run_command))
      systems_.emplace(trim_spaces(std::string_view(hostname).substr(0, kPrintedNameBytes)), id);
  }

  std::set<IgpId> find_systems(std::string_view name) const {
    std::set<IgpId> systems;
    const auto [first, last] = systems_.equal_range(std::string(trim_spaces(name)));
    for (auto entry = first; entry != last; ++entry) systems.insert(entry->second);
    if (is_system_id(name)) systems.insert(parse_router_id(Igp::kIsis, name));
    return systems;
  }

  // Fetches the LSPs of every system that may have one of `headers`, and removes those found.
  void fetch_fragments(const CommandRunner& run_command, std::multiset<LspHeader>& headers) {
    std::set<std::string> names;
    for (const LspHeader& header : headers) names.insert(header.name);
    for (const std::string_view name : names) {
      const std::string_view suffix = name.substr(name.size() - kSuffixBytes);
      const uint32_t pseudonode = parse_number(suffix.substr(1, 2), 16);
      const uint32_t number = parse_number(suffix.substr(4), 16);
      for (const IgpId system : find_systems(name.substr(0, name.size() - kSuffixBytes))) {
        for (LspFragment& fragment : parse_lsps(run_command(
                 fmt::format("show isis database detail {}.{:02x}-{:02x}",
                             format_router_id(Igp::kIsis, system), pseudonode, number)))) {
          if (const auto header = headers.find(fragment.header); header != headers.end()) {
            headers.erase(header);
          }
          fragments_[{fragment.header.level, system, pseudonode, number}] = std::move(fragment);
        }
      }
    }
  }

  // Fragment 0 has the flags, and the others do not count without it (ISO 10589, 7.2.5).
  LinkStateDatabase join_fragments() const {
    std::map<int, AreaDatabase> levels;
    std::set<std::string> own_addresses;
    for (const auto& [fragment_key, fragment] : fragments_) {
      const auto& [level, system, pseudonode, number] = fragment_key;
      if (fragment.header.is_purged || fragment.header.sequence_number == 0) continue;
      AreaDatabase& area = levels[level];
      const LsaKey key{pseudonode != 0, pseudonode != 0 ? system << 8 | pseudonode : system,
                       system};
      if (number == 0) {
        area.lsas[key] = fragment.lsa;
      } else if (const auto lsa = area.lsas.find(key); lsa != area.lsas.end()) {
        lsa->second.links.insert(fragment.lsa.links.begin(), fragment.lsa.links.end());
      }
      if (!fragment.is_own) continue;
      area.own_router_id = system;
      own_addresses.insert(fragment.area_addresses.begin(), fragment.area_addresses.end());
    }
    LinkStateDatabase database;
    if (levels.contains(2)) database[kBackboneArea] = std::move(levels[2]);
    if (levels.contains(1) && !own_addresses.empty()) {
      levels[1].has_default_route_only = true;
      database[make_area_id(*own_addresses.begin())] = std::move(levels[1]);
    }
    return database;
  }

  std::multimap<std::string, IgpId> systems_;  // By printed hostname.
  std::map<FragmentKey, LspFragment> fragments_;
};

}  // namespace

// Lines are "LEVEL  SYSTEM_ID HOSTNAME", with "*" as the level of the daemon's own.
std::map<IgpId, std::string> read_isis_hostnames(const CommandRunner& run_command) {
  constexpr size_t kIdColumn = 7;
  constexpr size_t kNameColumn = 22;
  const std::string reply = run_command("show isis hostname");
  std::map<IgpId, std::string> hostnames;
  for (std::string_view text = reply; !text.empty();) {
    const std::string_view line = take_line(text);
    if (line.size() <= kNameColumn || line[kIdColumn + 4] != '.' || line.starts_with("vrf")) {
      continue;
    }
    hostnames[parse_router_id(Igp::kIsis, line.substr(kIdColumn, 14))] =
        trim_spaces(line.substr(kNameColumn));
  }
  return hostnames;
}

bool is_system_id(std::string_view name) {
  return name.size() == 14 && name[4] == '.' && name[9] == '.' &&
         std::ranges::count(name, '.') == 2 &&
         name.find_first_not_of("0123456789abcdef.") == std::string_view::npos;
}

std::unique_ptr<FrrReader> make_isis_reader() { return std::make_unique<IsisReader>(); }

}  // namespace flowstitch
