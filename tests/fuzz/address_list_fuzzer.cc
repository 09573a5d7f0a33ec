// The input is a block list or an AS table.
#include <cstdlib>

#include "common/address_list/address_list.h"
#include "common/address_list/as_table.h"
#include "common/base/error.h"

namespace flowstitch {
namespace {

// The client sends each entry in this form, so the collector must read the same ranges from it.
void check_round_trip(const std::vector<AddressRange>& ranges) noexcept {
  std::string text;
  for (const AddressRange& range : ranges) {
    if (range.first > range.last || range.first.ip_version != range.last.ip_version) abort();
    text += format_address_range(range) + '\n';
  }
  if (parse_address_list({text, "list"}) != ranges) abort();
}

}  // namespace
}  // namespace flowstitch

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace flowstitch;
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  try {
    if (!text.starts_with("FSAS")) check_round_trip(parse_address_list({text, "list"}));
    AsTable::parse_table(text, "table").find_as_number({});
  } catch (const InputError&) {
  }
  return 0;
}
