#pragma once

namespace flowstitch::collector {

#ifdef __x86_64__

template <typename Function>
[[gnu::target("avx2,bmi,bmi2,lzcnt"), gnu::flatten]] void run_with_bmi2(const Function& function) {
  function();
}

// Inlines all that `function` calls into a copy for processors with BMI2, whose shifts by a
// variable take a third of the time. The results are equal.
template <typename Function>
void run_with_best_instructions(const Function& function) {
  __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2") ? run_with_bmi2(function)
                                                                   : function();
}

#else

template <typename Function>
void run_with_best_instructions(const Function& function) {
  function();
}

#endif

}  // namespace flowstitch::collector
