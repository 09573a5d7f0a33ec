add_module(MODULES collector/billing TEST_MODULES admin/publish)
