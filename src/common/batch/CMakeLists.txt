add_module(MODULES common/flow common/storage PACKAGES libxxhash absl_flat_hash_map absl_strings)
# Every random access to a column counts bits. POPCNT is part of x86-64-v2.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  target_compile_options(flowstitch_common_batch PUBLIC -mpopcnt)
endif()
