cmake_minimum_required(VERSION 3.25)
project(version_stamp CXX)
set(CMAKE_CXX_STANDARD 20)

add_executable(cost cost.cpp)
target_include_directories(cost PRIVATE ../../src)
