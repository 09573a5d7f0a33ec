#include <array>
#include <map>
#include <random>
#include <set>

#include "tests/collector/billing/billing_fixture.h"

namespace flowstitch::collector {
namespace {

class RegistrationRulesTest : public BillingTest {
 protected:
  void register_rows(const std::string& rows) {
    register_table("customer,prefix,from,to\n" + rows);
  }

  void expect_refusal(const std::string& table, const std::string& expected_error,
                      const Parameters& parameters = {}) {
    const std::string assignments = read_rows("/v1/customers");
    expect_input_error([&] { post_table(table, parameters); }, expected_error);
    EXPECT_EQ(read_rows("/v1/customers"), assignments);
  }

  // Saves totals of customer a for the first `epoch_count` epochs.
  void bill_epochs(int epoch_count) {
    register_rows("a,10.0.0.0/8,2027-01-01,");
    for (int minute = 0; minute < epoch_count; ++minute) add_flows(minute, 300);
    now_us_ = kTiming.get_start_us(kFirstEpoch + epoch_count);
    read_statements();
  }
};

TEST_F(RegistrationRulesTest, RefusesAnOutdatedListWithoutDatesAfterEachKindOfEnding) {
  const std::string table = "customer,prefix\na,10.0.0.0/8\n";
  register_table(table);
  // The next collector's clock may be equal or behind.
  for (const int64_t delay_us : {kDayUs, int64_t{0}, -kSecondUs}) {
    for (const auto& [ending, parameters] : std::vector<std::pair<std::string, Parameters>>{
             {"prefix\n10.0.0.0/8\n", {{"withdraw", "true"}}},
             {"customer,prefix\nb,10.0.0.0/8\n", {{"reinstate", "true"}}},
             {"customer,prefix\nb,11.0.0.0/8\n", {{"replace", "true"}}}}) {
      now_us_ += kDayUs;
      post_table(ending, parameters);
      now_us_ += delay_us;
      expect_refusal(table, "would undo that");
      EXPECT_EQ(post_table(table, {{"reinstate", "true"}})["changed_count"], 1);
      EXPECT_EQ(post_table(table, {})["changed_count"], 0);
    }
  }
}

TEST_F(RegistrationRulesTest, FollowsAModelOfListsWithoutDates) {
  struct ModelPrefix {
    std::string holder;
    std::set<std::string> customers;  // All that have held it.
  };
  std::array<ModelPrefix, 3> model;
  std::mt19937 random(1);
  for (int step = 0; step < 300; ++step) {
    now_us_ += static_cast<int64_t>(random() % (2 * kSecondUs));
    const std::string flag =
        std::array{"withdraw", "replace", "reinstate", "dry_run"}[random() % 4];
    const bool has_flag = random() % 2 == 0;
    const auto has_mode = [&](const char* name) { return has_flag && flag == name; };
    auto next_model = model;
    bool is_refused = false;
    std::string table = has_mode("withdraw") ? "customer,prefix\n,9.0.0.0/8\n"
                                             : "customer,prefix\nconstant,8.0.0.0/8\n";
    for (size_t index = 0; index < model.size(); ++index) {
      ModelPrefix& prefix = next_model[index];
      if (random() % 2 == 0) {
        if (has_mode("replace")) prefix.holder.clear();
        continue;
      }
      const std::string customer =
          has_mode("withdraw") ? "" : fmt::format("c{}", step / 30 + random() % 3);
      table += fmt::format("{},10.{}.0.0/16\n", customer, index);
      const bool is_known = !prefix.customers.insert(customer).second;
      is_refused |=
          is_known && !customer.empty() && customer != prefix.holder && !has_mode("reinstate");
      prefix.holder = customer;
    }
    const Parameters parameters{{flag, has_flag ? "true" : "false"}};
    if (is_refused) {
      ASSERT_THROW(post_table(table, parameters), InputError) << step;
    } else {
      ASSERT_NO_THROW(post_table(table, parameters)) << step;
      if (!has_mode("dry_run")) model = next_model;
    }
    std::map<std::string, std::string> holders;
    for (const auto& row : nlohmann::json::parse(send_request({"GET", "/v1/customers"}))) {
      if (row.at("to").is_null()) holders[row.at("prefix")] = row.at("customer");
    }
    for (size_t index = 0; index < model.size(); ++index) {
      ASSERT_EQ(holders[fmt::format("10.{}.0.0/16", index)], model[index].holder) << step;
    }
  }
}

TEST_F(RegistrationRulesTest, KeepsAnEndBesideASuccessor) {
  register_rows("a,10.0.0.0/8,2020-01-01,");
  register_rows("a,10.0.0.0/8,,2020-06-01\nb,10.0.0.0/8,2020-06-01,2020-09-01");
  EXPECT_EQ(read_rows("/v1/customers"),
            "a,10.0.0.0/8,2020-01-01T00:00:00Z,2020-06-01T00:00:00Z\n"
            "b,10.0.0.0/8,2020-06-01T00:00:00Z,2020-09-01T00:00:00Z\n");
}

TEST_F(RegistrationRulesTest, KeepsAScheduledWithdrawalThatHasASuccessor) {
  const std::string table = "customer,prefix,from\na,10.0.0.0/8,2020-01-01\n";
  register_table(table);
  register_table("prefix,from\n10.0.0.0/8,2040-01-01\n", "true");
  register_rows("b,10.0.0.0/8,2040-01-01,");
  expect_refusal(table, "was ended as of 2040-01-01");
}

TEST_F(RegistrationRulesTest, KeepsAPastEndOfTheFirstRegistration) {
  register_rows("a,10.0.0.0/8,2020-01-01,2020-06-01");
  expect_refusal("customer,prefix,from\na,10.0.0.0/8,2020-01-01\n", "was ended as of 2020-06-01");
  expect_refusal("customer,prefix\na,10.0.0.0/8\n", "was ended as of 2020-06-01");
  EXPECT_NO_THROW(register_rows("a,10.0.0.0/8,2019-01-01,2020-06-01"));
  EXPECT_NO_THROW(register_rows("a,10.0.0.0/8,2020-06-01,"));
}

TEST_F(RegistrationRulesTest, RefusesANewCustomerInAClosedPeriod) {
  register_rows("a,10.0.0.0/8,2027-01-01,");
  now_us_ += kDayUs;
  send_request({"POST",
                "/v1/billing/close",
                {{"epoch", std::to_string(kFirstEpoch)}, {"allow_incomplete", "true"}}});
  expect_refusal("customer,prefix,from\nb,11.0.0.0/8,2026-01-01\n", "is closed");
  expect_refusal("customer,router,port,from\na,ams,1,2027-01-01\n", "is closed");
  EXPECT_NO_THROW(register_rows("b,11.0.0.0/8,2027-01-01T00:01Z,"));
  EXPECT_NO_THROW(register_rows("c,12.0.0.0/8,2026-01-01,2027-01-01"));
}

TEST_F(RegistrationRulesTest, RefusesNamesThatDifferOnlyInSpacing) {
  register_rows("Stark Corp,10.0.0.0/8,2020-01-01,");
  for (const std::string name :
       {"StarkCorp", "Stark\u202fCorp", "Stark Corp\u3000", "Stark\u200b Corp"}) {
    expect_refusal("customer,prefix\n" + name + ",11.0.0.0/8\n", "differ only");
  }
}

TEST_F(RegistrationRulesTest, RefusesANameThatDiffersOnlyByUnicodeNormalization) {
  register_rows("M\u00fcller,10.0.0.0/8,2020-01-01,");
  for (const std::string name : {"Mu\u0308ller", "MU\u0308LLER"}) {
    expect_refusal("customer,prefix\n" + name + ",11.0.0.0/8\n", "differ only");
  }
  EXPECT_NO_THROW(register_rows("Muller,11.0.0.0/8,,\nWeiß,12.0.0.0/8,,\nWeiss,13.0.0.0/8,,"));
}

TEST_F(RegistrationRulesTest, KeepsTwoNormalizationsThatAnEarlierReleaseRegistered) {
  pb::Registration entry;
  for (const auto& [customer, prefix] :
       {std::pair("M\u00fcller", "10.0.0.0/8"), std::pair("Mu\u0308ller", "11.0.0.0/8")}) {
    pb::CustomerAssignment& assignment = *entry.add_prefix_assignments();
    assignment.set_customer(customer);
    assignment.set_resource(prefix);
    assignment.set_to_us(kOpenEndUs);
  }
  RegistryLog log(shards_[0].store, 0, shards_[0].context.get_time_us);
  ASSERT_TRUE(log.try_append_entry(*log.read_registry(), entry));
  register_rows("M\u00fcller,12.0.0.0/8,,\nMu\u0308ller,13.0.0.0/8,,");
  add_flow(0, 0, "10.0.0.1", "11.0.0.1", 100);
  EXPECT_EQ(read_columns({"customer", "outbound_bytes"}), "Mu\u0308ller,0\nM\u00fcller,100\n");
}

TEST_F(RegistrationRulesTest, RegisteringTheListingChangesNothing) {
  register_rows("a,10.0.0.0/8,2020-01-01,\nb,11.0.0.0/8,2020-01-01,");
  now_us_ += kSecondUs / 3;
  post_table("customer,prefix\nc,10.0.0.0/8\n", {{"replace", "true"}});
  now_us_ += kDayUs;
  const std::string listing = send_request({"GET", "/v1/customers", {{"format", "csv"}}});
  EXPECT_EQ(post_table(listing, {})["changed_count"], 0);
}

TEST_F(RegistrationRulesTest, RegisteringTheListingKeepsFractionsOfASecond) {
  register_rows(
      "a,10.0.0.0/8,2028-01-01T00:00:00.25Z,2028-02-01T00:00:00.5Z\n"
      "b,10.0.0.0/8,2028-02-01T00:00:00.5Z,");
  ASSERT_EQ(shards_[0].billing.read_registry()->get_transfers_by_time()[0].time_us % kSecondUs,
            kSecondUs / 4);
  const std::string listing = send_request({"GET", "/v1/customers", {{"format", "csv"}}});
  EXPECT_EQ(post_table(listing, {})["changed_count"], 0);
  EXPECT_EQ(post_table(listing, {{"replace", "true"}})["changed_count"], 0);
}

TEST_F(RegistrationRulesTest, ReplaceKeepsTheHolderOfAListedPrefixUntilItsFirstRow) {
  register_rows("a,10.0.0.0/8,2020-01-01,");
  post_table("customer,prefix,from,to\nb,10.0.0.0/8,2098-01-01,2099-01-01\n",
             {{"replace", "true"}});
  EXPECT_EQ(read_rows("/v1/customers"),
            "a,10.0.0.0/8,2020-01-01T00:00:00Z,2098-01-01T00:00:00Z\n"
            "b,10.0.0.0/8,2098-01-01T00:00:00Z,2099-01-01T00:00:00Z\n");
}

TEST_F(RegistrationRulesTest, RefusesATableWithPrefixesAndPorts) {
  expect_refusal("customer,router,port,subnet\nb,ams,1,192.0.2.0/31\n", "both prefixes and ports");
}

TEST_F(RegistrationRulesTest, RefusesARowAboveTheHeader) {
  expect_refusal("a,10.0.0.0/8\ncustomer,prefix\nd,11.0.0.0/8\n",
                 ":1: this row is above the header");
  expect_refusal("a;ams;1\ncustomer;router;port\nd;ams;2\n", "above the header");
  register_table("Customers in 10.0.0.0/8\n# a,10.0.0.0/8\ncustomer,prefix\nd,10.0.0.0/9\n");
  register_table("Site,ams,\ncustomer,router,port\nd,ams,2\n");
}

TEST_F(RegistrationRulesTest, RefusesADurationAsAnEnd) {
  register_rows("a,10.0.0.0/8,2020-01-01,");
  expect_refusal("customer,prefix,to\na,10.0.0.0/8,365d\n", "is a duration");
}

TEST_F(RegistrationRulesTest, WithdrawsOnlyFromTheNamedCustomer) {
  register_rows("a,10.0.0.0/8,2020-01-01,\na,11.0.0.0/8,2020-01-01,");
  register_rows("b,10.0.0.0/8,2040-01-01,\nb,11.0.0.0/8,2021-01-01,");
  expect_refusal("customer,prefix\ntypo,11.0.0.0/8\n", "customer \"typo\"", {{"withdraw", "true"}});
  const std::string table = "customer,prefix\na,10.0.0.0/8\na,11.0.0.0/8\n";
  for (const int changed_count : {1, 0}) {
    EXPECT_EQ(post_table(table, {{"withdraw", "true"}})["changed_count"], changed_count);
  }
  EXPECT_EQ(read_rows("/v1/customers"),
            "a,10.0.0.0/8,2020-01-01T00:00:00Z,2027-01-01T00:01:00Z\n"
            "b,10.0.0.0/8,2040-01-01T00:00:00Z,\n"
            "a,11.0.0.0/8,2020-01-01T00:00:00Z,2021-01-01T00:00:00Z\n"
            "b,11.0.0.0/8,2021-01-01T00:00:00Z,\n");
}

TEST_F(RegistrationRulesTest, RefusesTheErrorValuesOfASpreadsheet) {
  register_table("customer,prefix\n# A comment\n#NVIDIA left\n\"#1\",10.0.0.0/8\n");
  expect_refusal("customer,prefix\n#N/A,10.0.0.0/8\nb,11.0.0.0/8\n", "#N/A", {{"replace", "true"}});
  expect_refusal("prefix,customer\n10.0.0.0/8,#REF!\n", "#REF!");
  EXPECT_EQ(post_table("note,customer,prefix\n#N/A,c,12.0.0.0/8\n", {})["changed_count"], 1);
}

TEST_F(RegistrationRulesTest, RefusesBackdatingIntoDeletedFlowsWhoseExpiryIsUnknown) {
  bill_epochs(10);
  for (const Epoch index : {0, 1}) shards_[0].store.remove_epoch(kFirstEpoch + index);
  expect_refusal("customer,prefix,from\na,11.0.0.0/8,2020-01-01\n", "before 2027-01-01T00:02:00Z");
  register_rows("a,11.0.0.0/8,2027-01-01T00:02Z,");
  EXPECT_EQ(read_columns({"outbound_bytes", "missing_epoch_count"}), "6000,0\n");
  for (Epoch index = 2; index < 10; ++index) shards_[0].store.remove_epoch(kFirstEpoch + index);
  expect_refusal("customer,prefix,from\na,12.0.0.0/8,2027-01-01T00:05Z\n", "are final");
}

TEST_F(RegistrationRulesTest, RefusesBackdatingIntoFlowsThatAreAboutToExpire) {
  bill_epochs(20);
  delete_epochs(2);
  expect_refusal("customer,prefix,from\na,11.0.0.0/8,2027-01-01T00:02Z\n",
                 "before 2027-01-01T00:06:00Z");
  register_rows("a,11.0.0.0/8,2027-01-01T00:06Z,");
  delete_epochs(4);
  EXPECT_EQ(read_columns({"outbound_bytes", "missing_epoch_count"}), "12000,0\n");
}

TEST_F(RegistrationRulesTest, RefusesAnUndatedWithdrawalWithDatesInAnUnknownColumn) {
  register_rows("a,10.0.0.0/24,2020-01-01,");
  const Parameters withdraw{{"withdraw", "true"}};
  for (const std::string date : {"11-Mar-27", "20270311", "March 2027", "2027-03"})
    expect_refusal("prefix,Ende\n10.0.0.0/24," + date + "\n", "seems to hold dates", withdraw);
  for (const char* table : {"prefix,terminated_on\n10.0.0.0/24,46457\n",
                            "prefix,from,to,termination_date\n10.0.0.0/24,,,2027-03-11\n"}) {
    expect_refusal(table, "seems to hold dates", withdraw);
  }
  expect_refusal("customer,prefix,Ende\nb,11.0.0.0/8,11-Mar-27\n", "seems to hold dates");
  for (const char* table : {"prefix,from,ticket\n10.0.0.0/24,2028-01-01,20270311\n",
                            "prefix,site,ticket,terminated\n10.0.0.0/24,mar-1,20274711,yes\n"}) {
    EXPECT_EQ(post_table(table, withdraw)["changed_count"], 1) << table;
  }
}

TEST_F(RegistrationRulesTest, RefusesTablesThatWouldEndAnAssignmentByAccident) {
  register_rows("a,10.0.0.0/24,2020-01-01,");
  expect_refusal("Customer,Prefix,End date\na,10.0.0.0/24,2099-02-01\n", "to but no from",
                 {{"withdraw", "true"}});
  const Parameters replace{{"replace", "true"}};
  for (const std::string error : {"#VERW!", "#¡REF!", "#NAAM?", "#Н/Д", "Err:502"}) {
    expect_refusal("customer;prefix\n" + error + ";10.0.0.0/24\nb;11.0.0.0/8\n", error, replace);
    expect_refusal("prefix;customer\n10.0.0.0/24;" + error + "\n", error, replace);
  }
  expect_refusal("customer,prefix\n#10234,10.0.0.0/24\nb,11.0.0.0/8\n", "a customer or a comment",
                 replace);
  expect_refusal("customer,prefix,to\na,10.0.0.0/24,0\n", "1970", replace);
  for (const std::string length : {"255.255.255.0", "/24"}) {
    expect_refusal("Customer,Network,Subnet\na,10.0.0.0," + length + "\n", "ADDRESS/LENGTH",
                   replace);
  }
  EXPECT_EQ(post_table("customer,prefix\n#b,11.0.0.0/8\n# 7,12.0.0.0/8\n#Why?\n\"#7\",13.0.0.0/8\n",
                       {})["changed_count"],
            1);
}

TEST_F(RegistrationRulesTest, RefusesACommentThatMayBeTheRowOfACustomer) {
  register_table("customer,prefix\n\"#C-10234\",10.0.0.0/24\n");
  const Parameters replace{{"replace", "true"}};
  for (const std::string name : {"#C-10234", "#1 Hosting", "#10234-A"}) {
    expect_refusal("customer,prefix\n" + name + ",10.0.0.0/24\nb,11.0.0.0/8\n",
                   name + " may be a customer or a comment", replace);
  }
  EXPECT_EQ(post_table("customer,prefix\n#1 of 2\n# C-10234,10.0.0.0/24\nb,11.0.0.0/8\n",
                       replace)["changed_count"],
            2);
}

}  // namespace
}  // namespace flowstitch::collector
