#include "collector/runs/run_name.h"

#include <fmt/format.h>

#include <cstdlib>

namespace flowstitch::collector {

std::string format_run_name(const RunName& name) {
  return fmt::format("{}-{}-{}-{}.run", name.first, name.last, name.page_count, name.checksum);
}

std::optional<RunName> parse_run_name(std::string_view text) {
  RunName name;
  const std::string terminated(text);
  const char* next = terminated.c_str();
  for (uint64_t* field : {&name.first, &name.last, &name.page_count, &name.checksum}) {
    char* end = nullptr;
    *field = std::strtoull(next, &end, 10);
    if (*end == '\0') return std::nullopt;
    next = end + 1;
  }
  return format_run_name(name) == text ? std::optional(name) : std::nullopt;
}

std::string get_run_path(const RunName& name) {
  return fmt::format("{}/{}", kRunDirectory, format_run_name(name));
}

std::string get_partial_run_path(const RunName& name) { return get_run_path(name) + ".partial"; }

}  // namespace flowstitch::collector
