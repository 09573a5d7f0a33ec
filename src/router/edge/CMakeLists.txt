add_module(MODULES common/batch common/edge_sample router/capture)
# The loops over a group need the vectorizer's full cost model.
target_compile_options(flowstitch_router_edge PRIVATE $<$<CONFIG:Release>:-O3>)
