add_module(MODULES client/console common/api_client common/revision)
