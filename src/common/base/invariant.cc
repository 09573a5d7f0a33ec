#include "common/base/invariant.h"

#include <cstdlib>

#include "common/base/log.h"

namespace flowstitch {

void abort_on_violation(const char* file, int line, const char* condition,
                        const std::string& details) {
  log_error("invariant `{}` is violated at {}:{}: {}", condition, file, line, details);
  std::abort();
}

}  // namespace flowstitch
