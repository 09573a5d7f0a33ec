// The input is a filter expression.
#include "collector/query/request/filter_expression.h"
#include "common/base/error.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace flowstitch;
  Deployment deployment;
  deployment.routers.push_back({"a"});
  try {
    collector::list_required_addresses(collector::parse_filter_expression(
        {reinterpret_cast<const char*>(data), size}, deployment));
  } catch (const InputError&) {
  }
  return 0;
}
