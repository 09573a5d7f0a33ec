add_module(
  MODULES common/revision controller/classes
  TEST_MODULES collector/versions
  TEST_LIBRARIES control_model)
