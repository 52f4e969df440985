add_library(distance MODULE bench/distance.cpp)
