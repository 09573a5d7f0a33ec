add_module(MODULES common/protocol controller/config TEST_LIBRARIES control_model)
