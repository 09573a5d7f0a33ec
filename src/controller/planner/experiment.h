// Switches for the alternatives that journal/duplicates-first.md compares.
#pragma once

#include <cstdlib>

namespace flowstitch::controller {

inline double read_experiment_value(const char* name, double default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::strtod(text, nullptr);
}

}  // namespace flowstitch::controller

#define EXPERIMENT(name, default_value)                                      \
  [] {                                                                       \
    static const double value =                                              \
        flowstitch::controller::read_experiment_value(#name, default_value); \
    return value;                                                            \
  }()
