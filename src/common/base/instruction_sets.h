#pragma once

namespace flowstitch {

#ifdef __x86_64__

template <typename Function>
[[gnu::target("avx2,bmi,bmi2,lzcnt,popcnt"), gnu::flatten]] void run_with_avx2(
    const Function& function) {
  function();
}

template <typename Function>
[[gnu::target("avx512bw,avx512cd,avx512dq,avx512vl,bmi,bmi2,lzcnt,popcnt"), gnu::flatten]] void
run_with_avx512(const Function& function) {
  function();
}

// Inlines all that `function` calls into copies for processors with wider vectors and with BMI2,
// whose shifts by a variable take a third of the time. The results are equal.
template <typename Function>
void run_with_best_instructions(const Function& function) {
  // Earlier processors with AVX-512 lower their frequency for it.
  if (__builtin_cpu_supports("avx512vbmi2")) return run_with_avx512(function);
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2"))
    return run_with_avx2(function);
  function();
}

#else

template <typename Function>
void run_with_best_instructions(const Function& function) {
  function();
}

#endif

}  // namespace flowstitch
