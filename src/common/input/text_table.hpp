#pragma once

#include <string>
#include <vector>

namespace plantain {

// Aligned columns for a terminal. Cells are shown through printable(); a column of numbers is set right.
class TextTable {
 public:
  // With no headings, there is no heading line.
  explicit TextTable(std::vector<std::string> headings = {});

  void add_row(std::vector<std::string> cells);
  // Every line ends in a newline.
  std::string to_string() const;

 private:
  bool has_headings_;
  std::vector<std::vector<std::string>> rows_;
};

}  // namespace plantain
