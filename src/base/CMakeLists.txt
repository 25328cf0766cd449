driftway_library(base PkgConfig::sodium fmt::fmt Boost::headers Threads::Threads)
