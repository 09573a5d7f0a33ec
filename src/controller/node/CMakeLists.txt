add_module(
  MODULES common/revision controller/estimation controller/rollout
  TEST_MODULES collector/versions
  TEST_LIBRARIES control_model)
