add_module(
  MODULES common/batch common/http
  PACKAGES absl_time
  TEST_MODULES admin/authority common/api_client)
target_compile_definitions(flowstitch_common_api PRIVATE FLOWSTITCH_VERSION="${PROJECT_VERSION}")
