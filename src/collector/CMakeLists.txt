add_module(collector MODULES storage TEST_MODULES upload)
