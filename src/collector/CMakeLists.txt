add_module(collector MODULES batch storage TEST_MODULES upload)
