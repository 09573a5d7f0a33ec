add_module(MODULES common/api_client)
