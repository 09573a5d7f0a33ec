set(model_directory ${PROJECT_SOURCE_DIR}/tests/controller)
add_executable(control_benchmark control_benchmark.cc ${model_directory}/model_cluster.cc
                                 ${model_directory}/model_router.cc)
target_include_directories(control_benchmark PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(control_benchmark PRIVATE flowstitch_controller flowstitch_testbed)
