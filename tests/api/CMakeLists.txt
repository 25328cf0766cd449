driftway_test(api driftway_api)
target_compile_definitions(api_test PRIVATE OPENAPI_FILE="${PROJECT_SOURCE_DIR}/docs/openapi.yaml")
