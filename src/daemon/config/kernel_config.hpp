// The tables of [kernel] in which a router meets BGP, which its file and an inventory's entry share.
#pragma once

#include <array>

#include "common/input/toml.hpp"
#include "runtime/base/kernel_settings.hpp"

namespace plantain {

struct RouterConfig;

struct KernelKey {
  const char* name;
  std::optional<std::uint32_t> KernelSettings::*table;
};
inline constexpr std::array kKernelKeys{KernelKey{"install_table", &KernelSettings::install_table},
                                        KernelKey{"follow_table", &KernelSettings::follow_table}};

KernelSettings read_kernel_tables(const TomlTable& table, bool has_tun,
                                  std::optional<std::uint32_t> advertise_table);

// Gives a border of 0.10.0 today's settings, as far as that needs no decision of the operator's.
void convert_border(RouterConfig& config);
// What keeps the router from running with its [kernel] settings, and the step to take. Empty if nothing does.
std::string border_fault(const RouterConfig& config);

}  // namespace plantain
