// Deals a device's packets among its queues by their outer headers (rule P9). Linux's own hash looks inside
// GRE and IP in IP, and so would deal one flow to several workers, which reorder it.
#pragma once

#include "common/base/file_descriptor.hpp"

namespace plantain {

// For TUNSETSTEERINGEBPF. None, with errno set, if the kernel refuses; it asks for CAP_BPF.
FileDescriptor load_steering_program(std::int32_t ip_start);

}  // namespace plantain
