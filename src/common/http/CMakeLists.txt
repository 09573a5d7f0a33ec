set(Boost_USE_STATIC_LIBS ON)
find_package(Boost 1.81 REQUIRED CONFIG GLOBAL COMPONENTS url)
add_module(MODULES common/config PACKAGES openssl LIBRARIES Boost::url)
