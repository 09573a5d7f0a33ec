#include "common/address_list/address_list.h"

#include <gtest/gtest.h>

#include "common/base/error.h"

namespace flowstitch {
namespace {

// The entries separated by spaces, or the error message.
std::string read_list(std::string_view text, std::string_view column = "") {
  std::string entries;
  try {
    for (const AddressRange& range : parse_address_list({text, "list", column})) {
      entries += ' ' + format_address_range(range);
    }
  } catch (const InputError& error) {
    return error.what();
  }
  return entries.substr(1);
}

TEST(AddressListTest, RowThatResemblesACommentIsReadOrRefused) {
  const std::string both = read_list("192.0.2.1\n192.0.2.2\n");
  EXPECT_EQ(read_list("owner,ip\n#N/A,192.0.2.1\nb,192.0.2.2\n"), both);
  EXPECT_EQ(read_list("owner;ip\na;192.0.2.1\n#REF!;192.0.2.2\n"), both);
  for (const char* text :
       {"ticket,ip\n#4711,192.0.2.1\nb,192.0.2.2\n", "note,ip\n!new,192.0.2.1\n",
        "ticket,host\n#4711,192.0.2.1\nb,192.0.2.2\n", "note\tip\na\t192.0.2.1\n%b\t192.0.2.2\n"}) {
    EXPECT_NE(read_list(text).find("may be a comment or an entry"), std::string::npos) << text;
  }
  for (const char* text : {"note,ip\n# a,192.0.2.3\n\"#1\",192.0.2.1\nb,192.0.2.2\n",
                           "ip,note\n#192.0.2.3,a\n192.0.2.1,a\n#192.0.2.4,b\n192.0.2.2,b\n",
                           "#Source,192.0.2.3\n192.0.2.1\n!see,192.0.2.4\n192.0.2.2\n"}) {
    EXPECT_EQ(read_list(text), both) << text;
  }
}

TEST(AddressListTest, AFailedFormulaStartsARowOnlyInATable) {
  for (const char* text : {"192.0.2.1\n#DISABLED!,192.0.2.9\n", "#DISABLED!,192.0.2.9\n192.0.2.1\n",
                           "ip\n#OLD?,192.0.2.9\n192.0.2.1\n"}) {
    EXPECT_EQ(read_list(text), "192.0.2.1") << text;
  }
  for (const char* text : {"a,192.0.2.1\n#N/A,192.0.2.2\n", "#N/A,192.0.2.1\nb,192.0.2.2\n",
                           "note,first_ip,other_ip\na,192.0.2.1,\n#N/A,,192.0.2.2\n"}) {
    EXPECT_EQ(read_list(text), "192.0.2.1 192.0.2.2") << text;
  }
  EXPECT_NE(read_list("ipv4,ipv6\n192.0.2.1,\n#N/A,2001:db8::1\n").find("'#N/A' is not"),
            std::string::npos);
}

TEST(AddressListTest, RefusesAMarkedRowWhateverTheHeaderIs) {
  for (const char* text :
       {"4710,192.0.2.1\n#4711,192.0.2.2\n", "# id,ip\n#4710,192.0.2.1\n4711,192.0.2.2\n",
        "#4710,192.0.2.1\n#4711,192.0.2.2\n", "id,ip,note\n#4710,192.0.2.1\n4711,192.0.2.2,x\n"}) {
    EXPECT_NE(read_list(text).find("may be a comment or an entry"), std::string::npos) << text;
  }
}

TEST(AddressListTest, RefusesAnInvalidEntryAboveTheFirstValidOne) {
  for (const char* text :
       {"ip,note\n\"192.0.2.1, 192.0.2.2\",x\n192.0.2.3,y\n", "ip\ndeny 192.0.2.1;\n192.0.2.3\n",
        "id,ip\n1,192.0.2.1 (scanner)\n2,192.0.2.3\n", "1,via 192.0.2.1\n2,192.0.2.3\n"}) {
    EXPECT_NE(read_list(text).find("is not an IP address"), std::string::npos) << text;
  }
  for (const char* text :
       {"Export of 192.0.2.1\n192.0.2.3\n", "IP list of 192.0.2.1\nUpdated daily\n192.0.2.3\n",
        "Daily list, from 192.0.2.1 today\nid,ip\n1,192.0.2.3\n"}) {
    EXPECT_EQ(read_list(text), "192.0.2.3") << text;
  }
}

TEST(AddressListTest, CommentsInATableKeepItsHeader) {
  EXPECT_EQ(read_list("start,end\n#NEW!\n1.2.3.4,9.2.3.9\n#FIXME!\n"), "1.2.3.4-9.2.3.9");
  EXPECT_EQ(read_list("name,ip\n// old,192.0.2.9\na,192.0.2.1\n## old,192.0.2.9\n"),
            read_list("192.0.2.1"));
}

TEST(AddressListTest, OnlyTheLengthOfAPrefixExtendsAnAddress) {
  for (const std::string name : {"content_length", "Packet Len", "ip_len"}) {
    EXPECT_NE(read_list("ip," + name + "\n192.0.2.7,0\n").find("is not a network"),
              std::string::npos)
        << name;
  }
  for (const std::string name : {"len", "Prefix Length", "pfx_len", "ip.network.length"})
    EXPECT_EQ(read_list("ip," + name + "\n192.0.2.7,24\n"), "192.0.2.0/24") << name;
  EXPECT_EQ(read_list("ip,ip_len\n10.0.0.0,8\n"), "10.0.0.0/8");
}

TEST(AddressListTest, ReadsEveryNotationOfOneNetwork) {
  for (const char* text : {
           "203.0.113.0/24",
           "network,mask\n203.0.113.0,24\n",
           "Netmask;Network\r\n255.255.255.0;203.0.113.10\r\n",
           "network,mask\n203.0.113.0,2.4E+01\n",
           "// Feed\n{\"cidr\":\"203.0.113.0/24\"}\n",
           "Netz,Maske\n203.0.113.0,24\n",
           "203.0.113.0,24\n",
           "203.0.113.0 /24\n",
           "203.0.113.0 255.255.255.0\n",
           "203.0.113.0 0.0.0.255\n",
           "203.0.113.0/255.255.255.0\n",
           "203.0.113.0,203.0.113.255,US\n",
           "Threat feed\n\"203.0.113.0\",\"203.0.113.255\",\"3405803776\"\n",
           "203.0.113.0-203.0.113.255\n",
           "203.0.113.0 - 255 # scanners, such as 192.0.2.1\n",
           "203.0.113.0/24\n;192.0.2.0/24\n",
           ";Block list\n;192.0.2.0/24\n203.0.113.0/24\n",
           "203.0.113.0/24 ; SBL1\n;192.0.2.0/24 ; SBL2\n",
           "cidr;note\n203.0.113.0/24;a\n;192.0.2.0/24;b\n",
           "note;host\n;203.0.113.0/24\n",
           ";CIDR\n;203.0.113.0/24\n",
           "# Top\nStart\tEnd\tNetblock\tName\n203.000.113.000\t203.000.113.255\t24\ta \"b\", c\n",
           "Start End\n203.0.113.0 203.0.113.255\n",
           "; Updated daily\n;\n203.0.113.0/24 ; SBL1\n; 192.0.2.0/24 ; SBL2\n;end\n",
           "registry|ZZ|ipv4|203.0.113.0|256|20270108|assigned\n",
           "| Note | CIDR |\n|---|---|\n| bot #1 | 203.0.113.0/24 |\n",
           "note,prefix\n\"two\nlines\",203.0.113.0/24\nwithdrawn,\n",
           ("{\"cidr\":\"203.0.113.0/24\",\"sblid\":\"SBL1\"}\n"
            "{\"type\":\"metadata\",\"size\":24}\n"),
           R"([{"start": "203.0.113.0", "end": "203.0.113.255"}])",
           "\uFEFF{\n\"prefixes\": [\"203.0.113.0/24\"]\n}",
       }) {
    EXPECT_EQ(read_list(text), "203.0.113.0/24") << text;
  }
}

TEST(AddressListTest, ReadsEveryNotationOfOneAddress) {
  for (const char* text :
       {"203[.]0[.]113[.]10", "203.0.113.10:443", "203.0.113.10\t5\n",
        "203.0.113.10 command server\n", "203.0.113.10#seen\n", "source.ip,port\n203.0.113.10,31\n",
        ("####\n\"first_seen_utc\",\"dst_ip\",\"dst_port\"\n"
         "\"2027-01-08 12:56:10\",\"203.0.113.10\",\"22\"\n")}) {
    EXPECT_EQ(read_list(text), "203.0.113.10") << text;
  }
}

TEST(AddressListTest, OmitsNoAddressOfARow) {
  EXPECT_EQ(read_list("192.0.2.1, 198.51.100.7\n10.0.0.1 10.0.0.2 10.0.0.0/30\n"),
            "192.0.2.1 198.51.100.7 10.0.0.1 10.0.0.2 10.0.0.0/30");
  EXPECT_EQ(read_list("ipv4,ipv6\n192.0.2.1,\n,2001:db8::1\n"), "192.0.2.1 2001:db8::1");
  EXPECT_EQ(read_list("[2001:db8::1]:443\n2001:db8::,48\n192.0.2.3-192.0.2.9\n"),
            "2001:db8::1 2001:db8::/48 192.0.2.3-192.0.2.9");
}

TEST(AddressListTest, ReadsARowWithAnEmptyFirstCell) {
  EXPECT_EQ(read_list("ipv4;ipv6\n192.0.2.1;\n;2001:db8::1\n"), "192.0.2.1 2001:db8::1");
  EXPECT_EQ(read_list("bot;192.0.2.1\n;192.0.2.2\n"), "192.0.2.1 192.0.2.2");
}

TEST(AddressListTest, FindsTheBlockSizesAfterManySingleAddresses) {
  std::string text;
  for (int index = 0; index < 1000; ++index) text += "10.0.0.1\n";
  EXPECT_TRUE(read_list(text + "192.0.2.0,24\n").ends_with(" 192.0.2.0/24"));
}

TEST(AddressListTest, ReadsSmallBlocksOfADelegationFileAsAddressCounts) {
  EXPECT_EQ(
      read_list(
          "x|ipv4|192.0.2.32|32\nx|ipv4|10.0.0.0|256\nx|ipv4|10.0.1.64|64\nx|ipv6|2001:db8::|32\n"),
      "192.0.2.32/27 10.0.0.0/24 10.0.1.64/26 2001:db8::/32");
}

TEST(AddressListTest, ReadsOnlyTheSelectedColumn) {
  EXPECT_EQ(read_list("Src IP,Dst IP\n10.0.0.1,10.0.0.2\n", "dst ip"), "10.0.0.2");
  EXPECT_EQ(read_list("203.0.113.10,22\n", "1"), "203.0.113.10");
  EXPECT_EQ(read_list("ip\n10.0.0.1\n", "host"), "list has no IP address in column host");
}

TEST(AddressListTest, RefusesInvalidAndAmbiguousRows) {
  for (const auto& [text, message] : std::initializer_list<std::pair<const char*, const char*>>{
           {"Your IP address is blocked\n", "list has no IP address"},
           {"prefix\nnone\n", "list has no IP address"},
           {"192.0.2.1\n\n192.0.2.300\n", "list:3: '192.0.2.300' is not an IP address"},
           {"192.0.2.300\n192.0.2.1\n", "'192.0.2.300' is not"},
           {"name,ip\nbot,example.org\nbot,192.0.2.1\n", "'example.org' is not"},
           {"192.0.2.1\n2001:db8:::1\n", "list:2: '2001:db8:::1' is not"},
           {"192.0.2.9-192.0.2.1\n10.0.0.1\n", "ascending range"},
           {"start,end\n192.0.2.9,192.0.2.1\n", "ascending range"},
           {"192.0.2.0,192.0.2.256\n", "'192.0.2.256' is not"},
           {"network,mask\n192.0.2.0,33\n", "'192.0.2.0/33' is not"},
           {"network,mask\n192.0.2.0,255.0.255.0\n", "is not"},
           {"network,mask\n192.0.2.0,#REF!\n", "'192.0.2.0/#REF!' is not"},
           {"src_ip,dst_ip\n10.0.0.1,10.0.0.2\n", "columns src_ip and dst_ip both hold"},
           {"203.0.113.10,24\n", "column 2 resembles a prefix length"},
           {"10.0.0.0,256\n192.0.2.0,24\n", "list:2: column 2 holds numbers of addresses"},
           {";192.0.2.1\nbot;192.0.2.2\n", "may start a comment or follow an empty cell"},
           {";192.0.2.1\n;192.0.2.2\n", "may start a comment or follow an empty cell"},
           {"0.0.0.0 malware.example\n", "hosts file"},
           {"{\"ip\":\"192.0.2.1\"}\n{\"ip\":\"example.org\"}\n", "list:2: 'example.org' is not"},
           {"{\"ip\":\"192.0.2.1\"}\n{\"ip\":\"192.0", "list:2: invalid JSON"},
       }) {
    EXPECT_NE(read_list(text).find(message), std::string::npos) << text << read_list(text);
  }
}

TEST(AddressListTest, RefusesMoreEntriesThanTheLimit) {
  std::string text;
  for (size_t index = 0; index <= kMaxAddressListSize; ++index)
    text += index % 500 ? ",::1" : "\n::1";
  EXPECT_NE(read_list(text, "").find("exceeds the limit of 300000"), std::string::npos);
}

TEST(AddressListTest, AcceptsAnEmptyList) {
  for (const char* text :
       {"", "\r\n", "# none\n", "[]", "prefix\n# none\n", "\"IP address\";port\n;\n"}) {
    EXPECT_TRUE(parse_address_list({text, "list"}).empty()) << text;
  }
}

}  // namespace
}  // namespace flowstitch
