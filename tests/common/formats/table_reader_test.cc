#include "common/formats/table_reader.h"

#include "common/formats/csv_field.h"
#include "common/formats/number.h"
#include "tests/common/formats/input_error.h"

namespace flowstitch {
namespace {

using Rows = std::vector<std::pair<std::string, double>>;

Rows parse_rows(std::string_view text) {
  Rows rows;
  parse_table(text, "table", {{{"router", {"node"}}, {"flow_count"}}},
              [&](const TableRow& row) { rows.emplace_back(row.get_text(0), row.get_number(1)); });
  return rows;
}

TEST(TableReader, GivesTheSameRowsForEverySavedForm) {
  for (const char* text : {
           "router,flow_count\na b,1500\nc,2.5\n",
           "\uFEFFrouter,flow_count\r\na b,1500\r\nc,2.5",
           "router,flow_count\ra b,1.5e3\rc,2.5\r",
           "Flow Count ;NODE;Remark\n1 500; a b ;\"x;\ny\"\n2,5;c\n",
           "sep=\t\nrouter\tflow-count\na b\t1500\n\t\nc\u00A0\t2.5\n",
           "A 19\" title\n\n# note\nrouter|flow_count|\n\"a b\"| \"1500\"|\n  \nc|2.5|\n||\n",
           "```csv\nrouter,flow_count\na b,\"1,500\"\n# d,4\nc,2.5\n```\n",
       }) {
    EXPECT_EQ(parse_rows(text), (Rows{{"a b", 1500}, {"c", 2.5}})) << text;
  }
}

TEST(TableReader, NamesTheLineAndCauseOfAnError) {
  const std::string header = "router,flow_count\n";
  for (const auto& [text, expected_error] : std::vector<std::pair<std::string, std::string>>{
           {"", "table is empty"},
           {"router,flows\n", "lacks these columns: flow_count"},
           {"router,flow_count,Router\n", "table:1: column router appears twice"},
           {header + "\"a\nb\",1\nc,n/a\n", "table:4: flow_count \"n/a\" is not"},
           {header + "a\n", "table:2: flow_count is empty"},
           {header + "a,1,500\n", "table:2: the row has 3 fields"},
           {header + "\"a,1\nb,2\n", "table:2: a quote is not balanced"},
           {header + "\"a\" x,1\n\"b\",2\n", "table:2: a quote is not balanced"},
           {header + std::string(2 << 20, ','), "table:2: the row exceeds"},
           {std::string("r\0o\0", 4), "UTF-8"}}) {
    expect_input_error([&, &text = text] { parse_rows(text); }, expected_error);
  }
}

TEST(TableReader, ReadsAListWithOrWithoutItsHeader) {
  for (const char* text : {"::1/128\n10.0.0.0/8\n", "# list\n::1/128 ; x\n10.0.0.0/8 ; y\n",
                           "Note,Prefix\nx,::1/128\ny,10.0.0.0/8\n"}) {
    std::vector<std::string> prefixes;
    parse_table(text, "list", {.columns = {{"prefix"}}, .is_header_optional = true},
                [&](const TableRow& row) { prefixes.emplace_back(row.get_text(0)); });
    EXPECT_EQ(prefixes, (std::vector<std::string>{"::1/128", "10.0.0.0/8"})) << text;
  }
}

TEST(TableReader, ReportsEveryIgnoredColumnThatHasAValue) {
  using Names = std::vector<std::string>;
  TableSchema schema{.columns = {{"router", {"node"}}}, .is_header_optional = true};
  const auto parse_text = [&](const char* text) {
    return parse_table(text, "table", schema, [](const TableRow&) {});
  };
  EXPECT_EQ(parse_text("Site,router,,Empty,node\n,a\nx,b,y,,z\n"), (Names{"Site", "3", "node"}));
  EXPECT_EQ(parse_text("a,24\n"), Names{"2"});
  EXPECT_EQ(parse_text("router,\na,\n"), Names{});
  schema.check_ignored_cell = [](std::string_view name, std::string_view value) {
    throw InputError("{} is {}", name, value);
  };
  expect_input_error([&] { parse_text("router,Site\na,\nb,x\n"); }, "table:3: Site is x");
}

TEST(Number, AcceptsUnambiguousLocalForms) {
  for (const char* text :
       {"1234.5", "1234,5", "1,234.5", "1.234,5", "1\u00A0234,5", "1'234.5", "1,2345E+03"}) {
    EXPECT_EQ(parse_number(text, "value", ','), 1234.5) << text;
    EXPECT_EQ(parse_number(text, "value", ';'), 1234.5) << text;
  }
  EXPECT_EQ(parse_number("1.500", "value", ','), 1.5);
  EXPECT_EQ(parse_number("0,500", "value", ';'), 0.5);
  EXPECT_EQ(parse_number("1.500.000", "value", ';'), 1'500'000);
}

TEST(Number, RefusesAmbiguousAndInvalidForms) {
  expect_input_error([] { parse_number("1.500", "value", ';'); }, "write 1.5 or 1500");
  expect_input_error([] { parse_number("1,500", "value", '\t'); }, "write 1500 or 1.5");
  for (const char* text : {"", "-1", "nan", "inf", "1e999", "1 2", "1,2,3", "12x", "."}) {
    EXPECT_THROW(parse_number(text, "value"), InputError) << text;
  }
}

TEST(CsvField, KeepsFormulasAsTextAndRoundTrips) {
  EXPECT_EQ(format_csv_field("core-1"), "core-1");
  EXPECT_EQ(format_csv_field("=SUM(1,\"2\")"), "\"'=SUM(1,\"\"2\"\")\"");
  for (const std::string text : {"=1", "+1", "-a", "@a", "'=1", "'a", "#a", "```a", "a,\"b\"\nc"}) {
    EXPECT_EQ(parse_rows("router,flow_count\n" + format_csv_field(text) + ",1\n"),
              (Rows{{text, 1}}));
  }
}

}  // namespace
}  // namespace flowstitch
