#pragma once
#include <cstdlib>
// Temporary: an experiment's parameter from the environment. See journal/worst-path-first.md.
#define EXPERIMENT_PARAMETER(name, value)                                                         \
  ([] {                                                                                           \
    static const double parameter = std::getenv(#name) ? std::atof(std::getenv(#name)) : (value); \
    return parameter;                                                                             \
  }())
