#include "collector/query/request/filter_expression.h"

#include <absl/strings/ascii.h>
#include <netinet/in.h>

#include <algorithm>
#include <charconv>
#include <map>

#include "collector/query/request/filter_tokens.h"
#include "collector/query/request/route_tests.h"
#include "collector/query/request/sample_parser.h"
#include "common/address_list/address_notation.h"
#include "common/base/error.h"
#include "common/rows/row_formatter.h"

namespace flowstitch::collector {
namespace {

using ValueRanges = std::vector<ValueRange>;

enum class Direction { kSource, kDestination, kEither, kBoth };

// Decimal with an optional factor k, m, g or t, or hexadecimal after 0x.
std::optional<uint64_t> try_parse_scaled_number(std::string_view text) {
  const bool is_hexadecimal = text.starts_with("0x");
  if (is_hexadecimal) text.remove_prefix(2);
  uint64_t value = 0;
  const auto [end, error] =
      std::from_chars(text.begin(), text.end(), value, is_hexadecimal ? 16 : 10);
  if (error != std::errc()) return std::nullopt;
  const std::string suffix = absl::AsciiStrToLower(std::string(end, text.end()));
  for (const std::string_view unit : {"", "k", "m", "g", "t"}) {
    if (suffix == unit) return value;
    if (__builtin_mul_overflow(value, 1000, &value)) break;
  }
  return std::nullopt;
}

std::optional<uint64_t> try_parse_flag_letters(std::string_view text) {
  constexpr uint64_t kAllClassicFlags = 0x3F;
  uint64_t flags = 0;
  for (const char letter : text) {
    const size_t bit = std::string_view("FSRPAUEC").find(letter);
    if (letter != 'X' && bit == std::string_view::npos) return std::nullopt;
    flags |= letter == 'X' ? kAllClassicFlags : uint64_t{1} << bit;
  }
  return text.empty() ? std::nullopt : std::optional(flags);
}

// Also accepts a prefix without its last octets, such as 172.16/16.
std::optional<AddressRange> try_parse_network(std::string_view text) {
  std::string network(text);
  const size_t slash = network.find('/');
  if (slash != std::string::npos && network.find(':') == std::string::npos) {
    while (std::ranges::count(network, '.') < 3) network.insert(slash, ".0");
  }
  return try_parse_range_notation(network);
}

Condition combine_directions(Direction direction, Condition source, Condition destination) {
  if (direction == Direction::kSource) return source;
  if (direction == Direction::kDestination) return destination;
  return (direction == Direction::kBoth ? make_conjunction : make_disjunction)(
      {std::move(source), std::move(destination)});
}

// Recursive descent. `not` binds most tightly, then `and`, then `or`.
class ExpressionParser {
 public:
  ExpressionParser(std::string_view text, const Deployment& deployment)
      : tokens_(text), deployment_(deployment) {}

  Condition parse_filter() {
    Condition condition = parse_disjunction(0);
    if (!tokens_.is_at_end()) tokens_.throw_unexpected_token(R"("and" or "or")");
    return condition;
  }

 private:
  Condition parse_disjunction(size_t depth) {
    std::vector<Condition> operands;
    do {
      operands.push_back(parse_conjunction(depth));
    } while (tokens_.accept_keyword({"or", "||"}));
    return make_disjunction(std::move(operands));
  }

  Condition parse_conjunction(size_t depth) {
    std::vector<Condition> operands;
    do {
      operands.push_back(parse_operand(depth));
    } while (tokens_.accept_keyword({"and", "&&"}));
    return make_conjunction(std::move(operands));
  }

  Condition parse_operand(size_t depth) {
    if (depth > kMaxFilterDepth) {
      throw InputError("filter is nested more than {} levels deep", kMaxFilterDepth);
    }
    if (tokens_.accept_keyword({"not", "!"})) {
      is_negated_ = !is_negated_;
      Condition operand = parse_operand(depth + 1);
      is_negated_ = !is_negated_;
      return negate_condition(std::move(operand));
    }
    if (!tokens_.accept_keyword({"("})) return parse_test();
    Condition condition = parse_disjunction(depth + 1);
    tokens_.expect_keyword(")");
    return condition;
  }

  Condition parse_test() {
    if (tokens_.accept_keyword({"any"})) return {};
    if (tokens_.accept_keyword({"inet", "ipv4"})) return make_version_condition(4);
    if (tokens_.accept_keyword({"inet6", "ipv6"})) return make_version_condition(6);
    if (tokens_.accept_keyword({"proto"})) return parse_protocol();
    if (tokens_.accept_keyword({"flags"})) return parse_flags();
    if (tokens_.accept_keyword({"icmp-type"})) return parse_icmp_field(8);
    if (tokens_.accept_keyword({"icmp-code"})) return parse_icmp_field(0);
    if (tokens_.accept_keyword({"fwdstat"})) return parse_forwarding_status();
    if (tokens_.accept_keyword({"discarded"}))
      return make_equality_condition(Field::kNext, kDiscardHop);
    for (const Field field : {Field::kPrevious, Field::kRouter, Field::kNext}) {
      if (tokens_.accept_keyword({get_field_name(field)})) return parse_hop(field);
    }
    for (const Field field :
         {Field::kPackets, Field::kBytes, Field::kDurationMs, Field::kPacketsPerSecond,
          Field::kBitsPerSecond, Field::kBytesPerPacket}) {
      if (tokens_.accept_keyword({get_field_name(field)})) {
        return make_value_condition(field, parse_values(UINT64_MAX));
      }
    }
    if (std::optional<Condition> test = try_parse_end_test(tokens_, deployment_))
      return *std::move(test);
    return parse_directed_test(parse_direction());
  }

  Direction parse_direction() {
    const bool is_source = tokens_.accept_keyword({"src"});
    if (!is_source && !tokens_.accept_keyword({"dst"})) return Direction::kEither;
    const bool needs_both = tokens_.accept_keyword({"and"});
    if (!needs_both && !tokens_.accept_keyword({"or"})) {
      return is_source ? Direction::kSource : Direction::kDestination;
    }
    tokens_.expect_keyword(is_source ? "dst" : "src");
    return needs_both ? Direction::kBoth : Direction::kEither;
  }

  Condition parse_directed_test(Direction direction) {
    if (tokens_.accept_keyword({"ip", "host", "net"})) {
      const PrefixSet prefixes(parse_addresses());
      if (direction == Direction::kEither) return {AddressTest{prefixes}};
      return combine_directions(direction, {AddressTest{prefixes, true, false}},
                                {AddressTest{prefixes, false, true}});
    }
    const ValueTest source = parse_source_test(direction);
    ValueTest destination = source;
    destination.field = get_destination_field(source.field);
    return combine_directions(direction, {source}, {std::move(destination)});
  }

  ValueTest parse_source_test(Direction direction) {
    if (tokens_.accept_keyword({"port"}))
      return {Field::kSrcPort, ValueSet(parse_values(UINT16_MAX))};
    if (tokens_.accept_keyword({"as"})) return {Field::kSrcAs, ValueSet(parse_values(UINT32_MAX))};
    if (tokens_.accept_keyword({"neighbor-as"}))
      return {Field::kSrcNeighborAs, ValueSet(parse_values(UINT32_MAX))};
    if (tokens_.accept_keyword({"path-as"}))
      return make_path_number_test(ValueSet(parse_values(UINT32_MAX)));
    if (std::optional<ValueTest> test = try_parse_route_text_test(tokens_)) return *std::move(test);
    tokens_.throw_unexpected_token(
        direction == Direction::kEither
            ? "a test such as host, net, port, proto, flags or bytes"
            : "host, ip, net, port, as, neighbor-as, path-as, prefix or community");
  }

  std::vector<AddressRange> parse_addresses() {
    std::vector<AddressRange> ranges;
    const auto parse_item = [&] {
      const std::string text(tokens_.peek_token());
      add_searched_range(tokens_.take_value("an IP address or a prefix", try_parse_network), text,
                         ranges);
    };
    if (tokens_.accept_keyword({"in"})) {
      tokens_.parse_list(parse_item);
      return ranges;
    }
    parse_item();
    const NumericAddress first = ranges[0].first;
    if (first != ranges[0].last || tokens_.peek_token().find('.') == std::string_view::npos)
      return ranges;
    const auto parse_mask = [&](std::string_view text) {
      return text.starts_with("0.") ? std::nullopt
                                    : try_parse_prefix_length(text, first.ip_version);
    };
    return {make_prefix_range(first, tokens_.take_value("a network mask", parse_mask))};
  }

  uint64_t parse_number(uint64_t max) {
    const std::string expected =
        max == UINT64_MAX ? "an integer" : fmt::format("an integer up to {}", max);
    return tokens_.take_value(expected, [&](std::string_view text) {
      const std::optional<uint64_t> value = try_parse_scaled_number(text);
      return value <= max ? value : std::nullopt;
    });
  }

  // A list after `in`, or a number after an optional comparison operator.
  ValueRanges parse_values(uint64_t max) {
    ValueRanges ranges;
    const auto parse_item = [&] {
      const uint64_t value = parse_number(max);
      ranges.push_back({value, value});
    };
    if (tokens_.accept_keyword({">=", "ge"})) return {{parse_number(max), max}};
    if (tokens_.accept_keyword({"<=", "le"})) return {{0, parse_number(max)}};
    if (tokens_.accept_keyword({">", "gt"})) {
      if (const uint64_t value = parse_number(max); value < max) ranges.push_back({value + 1, max});
    } else if (tokens_.accept_keyword({"<", "lt"})) {
      if (const uint64_t value = parse_number(max); value > 0) ranges.push_back({0, value - 1});
    } else if (tokens_.accept_keyword({"in"})) {
      tokens_.parse_list(parse_item);
    } else {
      tokens_.accept_keyword({"=", "==", "eq"});
      parse_item();
    }
    return ranges;
  }

  static Condition make_version_condition(uint64_t ip_version) {
    return {AddressTest{PrefixSet({make_prefix_range({ip_version}, 0)}), true, false}};
  }

  Condition parse_protocol() {
    const uint64_t protocol =
        try_parse_scaled_number(tokens_.peek_token())
            ? parse_number(UINT8_MAX)
            : tokens_.take_value("a protocol number or a name such as tcp", find_protocol_number);
    return make_equality_condition(Field::kProtocol, protocol);
  }

  Condition parse_flags() {
    if (try_parse_flag_letters(tokens_.peek_token())) {
      const uint64_t flags = tokens_.take_value("flags", try_parse_flag_letters);
      if (!is_negated_) return make_tcp_flag_condition(flags, 0);
      // In nfdump, `not flags AF` excludes the flows with any of the flags.
      return make_conjunction({negate_condition(make_tcp_flag_condition(0, flags)),
                               make_equality_condition(Field::kProtocol, IPPROTO_TCP)});
    }
    if (std::ranges::all_of(tokens_.peek_token(), absl::ascii_isalpha)) {
      tokens_.throw_unexpected_token("letters of FSRPAUEC or a number");
    }
    return make_conjunction({make_value_condition(Field::kTcpFlags, parse_values(UINT8_MAX)),
                             make_equality_condition(Field::kProtocol, IPPROTO_TCP)});
  }

  // The field is the byte at bit `shift` of the destination port.
  Condition parse_icmp_field(int shift) {
    const uint64_t value = parse_number(UINT8_MAX);
    ValueRanges ports;
    for (uint64_t other_byte = 0; other_byte <= UINT8_MAX; ++other_byte) {
      const uint64_t port = value << shift | other_byte << (8 - shift);
      ports.push_back({port, port});
    }
    return make_conjunction(
        {make_value_condition(Field::kProtocol,
                              {{IPPROTO_ICMP, IPPROTO_ICMP}, {IPPROTO_ICMPV6, IPPROTO_ICMPV6}}),
         make_value_condition(Field::kDstPort, std::move(ports))});
  }

  Condition parse_forwarding_status() {
    Condition is_discarded = make_equality_condition(Field::kNext, kDiscardHop);
    if (tokens_.accept_keyword({"drop"})) return is_discarded;
    if (!tokens_.accept_keyword({"forw"})) tokens_.throw_unexpected_token("forw or drop");
    return negate_condition(std::move(is_discarded));
  }

  // A hop is written as in a result table.
  Condition parse_hop(Field field) {
    const auto find_hop = [&](std::string_view name) -> std::optional<RouterId> {
      if (name == "-" && field != Field::kRouter) return kNoRouter;
      if (name == kDiscardHopName && field == Field::kNext) return kDiscardHop;
      return deployment_.get_router_id(name);
    };
    return make_equality_condition(field, tokens_.take_value("a router name", find_hop));
  }

  FilterTokens tokens_;
  const Deployment& deployment_;
  bool is_negated_ = false;  // Whether an odd number of negations encloses the next token.
};

}  // namespace

Condition parse_filter_expression(std::string_view text, const Deployment& deployment) {
  if (text.size() > kMaxFilterBytes) {
    throw InputError("filter has {} bytes, and the limit is {}; put long lists in a prefix file",
                     text.size(), kMaxFilterBytes);
  }
  return ExpressionParser(text, deployment).parse_filter();
}

std::optional<uint64_t> find_protocol_number(std::string_view name) {
  static const std::map<std::string, uint64_t> numbers = {
      {"icmp", 1},  {"igmp", 2},  {"ipip", 4},   {"tcp", 6},    {"udp", 17},   {"ipv6", 41},
      {"rsvp", 46}, {"gre", 47},  {"esp", 50},   {"ah", 51},    {"icmp6", 58}, {"icmpv6", 58},
      {"ospf", 89}, {"pim", 103}, {"vrrp", 112}, {"l2tp", 115}, {"sctp", 132}};
  const auto entry = numbers.find(absl::AsciiStrToLower(std::string(name)));
  return entry == numbers.end() ? std::nullopt : std::optional(entry->second);
}

Condition make_tcp_flag_condition(uint64_t required_flags, uint64_t forbidden_flags) {
  ValueRanges ranges;
  for (uint64_t flags = 0; flags <= UINT8_MAX; ++flags) {
    if ((flags & required_flags) == required_flags && (flags & forbidden_flags) == 0) {
      ranges.push_back({flags, flags});
    }
  }
  return make_conjunction({make_value_condition(Field::kTcpFlags, std::move(ranges)),
                           make_equality_condition(Field::kProtocol, IPPROTO_TCP)});
}

}  // namespace flowstitch::collector
