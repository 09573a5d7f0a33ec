add_module(PACKAGES spdlog LIBRARIES fmt Threads::Threads)
