#include "common/input/text_table.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "common/input/input_error.hpp"

namespace plantain {
namespace {

struct Column {
  std::size_t width = 0;
  bool numeric = true;
};

// In terminal cells: fmt knows which characters are wide, and shows it by how much it pads.
std::size_t display_width(const std::string& text) {
  return text.size() - (fmt::formatted_size("{:{}}", text, text.size()) - text.size());
}

bool is_number_or_blank(const std::string& cell) {
  return cell.find_first_not_of("0123456789.,%+-") == cell.npos;
}

}  // namespace

TextTable::TextTable(std::vector<std::string> headings) : has_headings_(!headings.empty()) {
  if (has_headings_) add_row(std::move(headings));
}

void TextTable::add_row(std::vector<std::string> cells) {
  for (std::string& cell : cells) cell = printable(cell);
  rows_.push_back(std::move(cells));
}

std::string TextTable::to_string() const {
  std::vector<Column> columns;
  for (const auto& row : rows_) {
    const bool is_heading = has_headings_ && &row == &rows_.front();
    columns.resize(std::max(columns.size(), row.size()));
    for (std::size_t i = 0; i < row.size(); ++i) {
      columns[i].width = std::max(columns[i].width, display_width(row[i]));
      columns[i].numeric &= is_heading || is_number_or_blank(row[i]);
    }
  }
  std::string text;
  for (const auto& row : rows_) {
    std::string line;
    for (std::size_t i = 0; i < row.size(); ++i) {
      const std::string padding(columns[i].width - display_width(row[i]), ' ');
      line += (columns[i].numeric ? padding + row[i] : row[i] + padding) + "  ";
    }
    text += line.substr(0, line.find_last_not_of(' ') + 1) + '\n';
  }
  return text;
}

}  // namespace plantain
