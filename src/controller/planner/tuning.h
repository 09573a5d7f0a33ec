// Overrides of constants for experiments, from environment variables.
#pragma once
#include <cstdlib>
#define TUNE(name, value)                                                     \
  ([] {                                                                       \
    static const double kValue = getenv(name) ? atof(getenv(name)) : (value); \
    return kValue;                                                            \
  }())
