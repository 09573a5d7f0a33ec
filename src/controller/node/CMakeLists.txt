add_module(
  MODULES common/net controller/estimation controller/rollout
  TEST_MODULES collector/versions
  TEST_LIBRARIES control_model)
