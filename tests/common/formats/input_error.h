#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <string_view>

#include "common/base/error.h"

namespace flowstitch {

inline void expect_input_error(const std::function<void()>& operation,
                               std::string_view expected_text) {
  try {
    operation();
    ADD_FAILURE() << "expected an InputError that contains: " << expected_text;
  } catch (const InputError& error) {
    EXPECT_PRED_FORMAT2(testing::IsSubstring, std::string(expected_text), error.what());
  }
}

}  // namespace flowstitch
