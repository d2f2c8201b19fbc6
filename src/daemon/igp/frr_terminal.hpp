// Asks one of FRR's daemons, as vtysh does. It never enables, so it can only look.
#pragma once

#include <filesystem>

#include "common/base/file_descriptor.hpp"

namespace plantain {

// Both throw std::runtime_error, and the terminal is then of no more use.
class FrrTerminal {
 public:
  explicit FrrTerminal(const std::filesystem::path& socket);
  std::string ask(std::string_view command);

 private:
  std::string failure_;
  FileDescriptor socket_;
};

}  // namespace plantain
