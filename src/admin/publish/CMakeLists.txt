add_module(MODULES admin/setup common/api_client common/revision PACKAGES absl_cleanup)
