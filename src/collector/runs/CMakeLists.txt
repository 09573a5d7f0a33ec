add_module(MODULES collector/rows common/protocol PACKAGES libxxhash
           TEST_MODULES collector/index)
# The loops over columns need the vectorizer's full cost model. Vectors of the coders' states would
# make them half as fast.
target_compile_options(flowstitch_collector_runs PRIVATE $<$<CONFIG:Release>:-O3>
                                                         -fno-tree-slp-vectorize)
