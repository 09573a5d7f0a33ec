add_module(api MODULES config coverage history http versions
           PACKAGES cpp-httplib openssl absl_time TEST_MODULES console)
target_compile_definitions(flowstitch_api PRIVATE FLOWSTITCH_VERSION="${PROJECT_VERSION}")
