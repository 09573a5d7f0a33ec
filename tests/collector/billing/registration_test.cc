#include "tests/collector/billing/billing_fixture.h"

namespace flowstitch::collector {
namespace {

using RegistrationTest = BillingTest;

TEST_F(RegistrationTest, ReadsCommonHeadersAndDates) {
  EXPECT_EQ(
      register_table("Customer,Prefix,Start date,End date,Signed,Phone\n"
                     "a,10.0.0.0/8,2028/02/03,4 Feb 2028,2020-01-01,555-123-4567\n"),
      R"({"prefix_count":1,"port_count":0,"changed_count":1,"ignored_columns":["Signed","Phone"]})"
      "\n");
  EXPECT_EQ(read_rows("/v1/customers"), "a,10.0.0.0/8,2028-02-03T00:00:00Z,2028-02-04T00:00:00Z\n");
  EXPECT_NO_THROW(register_table("customer,prefix,id,gateway\nb,11.0.0.0/8,20280203,11.0.0.1\n"));
}

TEST_F(RegistrationTest, ReadsTheLastCalendarDayAsAnOpenEnd) {
  register_table(
      "customer,prefix,from,to\na,10.0.0.0/8,2028-02-03,9999-12-31\n"
      "b,11.0.0.0/8,2028-02-03,12/31/9999 23:59:59\n");
  EXPECT_EQ(read_rows("/v1/customers"),
            "a,10.0.0.0/8,2028-02-03T00:00:00Z,\nb,11.0.0.0/8,2028-02-03T00:00:00Z,\n");
}

TEST_F(RegistrationTest, NamesTheCauseAndSavesNoRowOfAnInvalidTable) {
  const std::string table = "customer,prefix,from\na,10.0.0.0/8,\n";
  for (const auto& [text, expected_error] : std::vector<std::pair<std::string, std::string>>{
           {table + "b,10.0.0.0/8,2026-01-01", "c.csv:3: an earlier row"},
           {table + "b,10.0.0.0/33,", "10.0.0.0/33"},
           {table + "b,172.16.20.0/2,", "c.csv:3: prefix 172.16.20.0/2 has host bits"},
           {table + "b,2001:db8::1/64,", "has host bits"},
           {table + ",11.0.0.0/8,", "customer is empty"},
           {table + "b,11.0.0.0/8,01/02/2027", "01/02/2027"},
           {table + "b,11.0.0.0/8,46388", "46388"},
           {table + "A,11.0.0.0/8,", "customers \"A\" and \"a\" differ only"},
           {table + "Öl AG,11.0.0.0/8,\nöl  ag,12.0.0.0/8,", "differ only"},
           {"customer,prefix,Ablauf\na,10.0.0.0/8,01.02.28",
            "\"Ablauf\" is unknown but seems to hold dates"},
           {"customer,prefix,from,Last day\na,10.0.0.0/8,,3 Feb 2028", "seems to hold dates"},
           {"customer,prefix,Contract end\na,10.0.0.0/8,46388", "seems to hold dates"},
           {"customer,network,mask\na,10.0.0.0,24", "ADDRESS/LENGTH"},
           {"customer,prefix,IPv6\na,10.0.0.0/8,2001:db8::/32", "column \"IPv6\" is unknown"},
           {"customer,router,port\na,lon,1", "router \"lon\""}}) {
    expect_input_error([&, &text = text] { register_table(text); }, expected_error);
  }
  EXPECT_EQ(read_rows("/v1/customers"), "");
}

TEST_F(RegistrationTest, AllowsAnotherSpellingOnlyIfItReplacesTheFirst) {
  register_table("customer,prefix\nACME,10.0.0.0/8\n");
  expect_input_error([&] { register_table("customer,router,port\nacme,ams,1\n"); }, "differ only");
  register_table("customer,prefix\nacme,10.0.0.0/8\n");
  EXPECT_EQ(read_rows("/v1/customers"), "acme,10.0.0.0/8,2027-01-01T00:01:00Z,\n");
}

TEST_F(RegistrationTest, AcceptsABackdatedChangeWhileNoBilledEpochIsDeleted) {
  register_table("customer,prefix,from\na,11.0.0.0/8,2026-06-01\n");
  add_flows(30, 300);
  now_us_ += 30 * 60 * kSecondUs;
  first_retained_epoch_ = kFirstEpoch + 30;
  EXPECT_EQ(read_columns({"outbound_bytes"}), "0\n");
  register_table("customer,prefix,from\na,10.0.0.0/8,2026-06-01\n");
  EXPECT_EQ(read_columns({"outbound_bytes"}), "600\n");
}

TEST_F(RegistrationTest, StoresOnlyTheRowsThatChangeAnything) {
  const std::string table = "customer,prefix,from\na,10.0.0.0/8,\nb,11.0.0.0/8,2027-01-01\n";
  const auto count_changes = [&](const std::string& text, const char* withdraw = "false") {
    now_us_ += kSecondUs;
    return nlohmann::json::parse(register_table(text, withdraw)).at("changed_count").get<int>();
  };
  EXPECT_EQ(count_changes(table), 2);
  EXPECT_EQ(count_changes(table), 0);
  // The second entry only orders its request. It holds no row, and names the first one.
  const auto entries =
      shards_[0].store.read_quorum_objects(kPermanentEpoch, {ObjectKind::kCustomer});
  ASSERT_EQ(entries.size(), 2);
  const auto second =
      std::ranges::find(entries, 1U, [](const auto& entry) { return entry.id.sequence; });
  ASSERT_NE(second, entries.end());
  auto entry = parse_proto<pb::Registration>(second->content.view());
  entry.clear_format_version();
  entry.clear_predecessor_ids();
  EXPECT_EQ(entry.ByteSizeLong(), 0);
  EXPECT_EQ(shards_[0].billing.read_registry()->get_version().prefix_assignment_count, 2);
  EXPECT_EQ(count_changes(table + "c,12.0.0.0/8,\n"), 1);
  EXPECT_EQ(count_changes("prefix,from\n10.0.0.0/8,2030-01-01\n13.0.0.0/8,\n", "true"), 1);
  expect_input_error([&] { count_changes(table); }, "was ended as of 2030-01-01");
}

TEST_F(RegistrationTest, EndsAnAssignmentAtTheToOfALaterRow) {
  const std::string header = "customer,prefix,from,to\n";
  register_table(header + "a,10.0.0.0/8,2026-01-01,\n");
  for (const auto& [from, to] :
       std::vector<std::pair<std::string, std::string>>{{"2026-01-01", "2029-01-01"},
                                                        {"", "2028-01-01"},
                                                        {"", "2028-06-01"},
                                                        {"", "2026-06-01"}}) {
    const std::string table = fmt::format("{}a,10.0.0.0/8,{},{}\n", header, from, to);
    for (const int changed_count : {1, 0})
      EXPECT_EQ(post_table(table, {})["changed_count"], changed_count);
    EXPECT_EQ(read_rows("/v1/customers"),
              "a,10.0.0.0/8,2026-01-01T00:00:00Z," + to + "T00:00:00Z\n");
  }
}

TEST_F(RegistrationTest, KeepsARenewalWhenTheFirstContractIsRegisteredAgain) {
  const std::string table = "customer,router,port,from,to\na,ams,1,2026-01-01,2028-01-01\n";
  register_table(table);
  register_table("customer,router,port,from\na,ams,1,2028-01-01\n");
  EXPECT_EQ(post_table(table, {})["changed_count"], 0);
}

TEST_F(RegistrationTest, RefusesAnOutdatedListAfterEachKindOfEnding) {
  const std::string table = "customer,prefix,from\na,10.0.0.0/8,2026-01-01\n";
  register_table(table);
  for (const auto& [ending, parameters] : std::vector<std::pair<std::string, Parameters>>{
           {"prefix\n10.0.0.0/8\n", {{"withdraw", "true"}}},
           {table, {{"withdraw", "true"}}},
           {"customer,prefix,to\na,10.0.0.0/8,2026-06-01\n", {}},
           {"customer,prefix\nb,10.0.0.0/8\n", {}},
           {"customer,prefix\nb,11.0.0.0/8\n", {{"replace", "true"}}}}) {
    post_table(ending, parameters);
    now_us_ += kDayUs;
    expect_input_error([&] { register_table(table); }, "would undo that");
    EXPECT_EQ(post_table(table, {{"reinstate", "true"}})["changed_count"], 1);
  }
}

TEST_F(RegistrationTest, ReplacesTheListOfOneBasisFromNowOn) {
  register_table("customer,prefix,from\na,10.0.0.0/8,2026-01-01\nb,11.0.0.0/8,2026-01-01\n");
  register_table("customer,router,port,from\na,ams,1,2026-01-01\n");
  const std::string table = "customer,prefix\nb,11.0.0.0/8\n";
  EXPECT_EQ(post_table(table, {{"replace", "true"}, {"dry_run", "true"}})["changes"].dump(),
            R"([{"customer":null,"from":"2027-01-01T00:01:00Z","prefix":"10.0.0.0/8",)"
            R"("previous_customer":"a","to":null}])");
  EXPECT_EQ(post_table(table, {{"replace", "true"}})["changed_count"], 1);
  now_us_ += kDayUs;
  post_table("customer,prefix\na,10.0.0.0/8\n", {{"reinstate", "true"}});
  EXPECT_EQ(read_rows("/v1/customers"),
            "a,10.0.0.0/8,2026-01-01T00:00:00Z,2027-01-01T00:01:00Z\n"
            "a,10.0.0.0/8,2027-01-02T00:01:00Z,\nb,11.0.0.0/8,2026-01-01T00:00:00Z,\n");
  EXPECT_EQ(read_rows("/v1/customers", {{"ports", "true"}}), "a,ams,1,2026-01-01T00:00:00Z,\n");
}

}  // namespace
}  // namespace flowstitch::collector
