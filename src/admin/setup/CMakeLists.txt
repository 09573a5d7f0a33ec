add_module(MODULES admin/authority common/formats)
