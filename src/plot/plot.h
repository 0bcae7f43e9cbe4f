#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace tidemesh {

std::string escape_markup(std::string_view text);

struct Axis {
  struct Tick {
    double at = 0;
    std::string label;
  };

  std::string title;
  double low = 0;
  double high = 1;
  std::vector<Tick> ticks;

  // From zero to a round number at or above `most`.
  static Axis up_to(double most, std::string title);
};

// A chart as inline SVG. Each mark has a `style`: a class in the page's style sheet.
class Plot {
 public:
  struct Point {
    double x = 0;
    double y = 0;
  };

  Plot(Axis x, Axis y);

  void line(const std::vector<Point>& points, std::string_view style);
  void box(Point low, Point high, std::string_view style, std::string_view tooltip = {});
  void dot(Point point, std::string_view style, std::string_view tooltip);
  // An upright line, named at its top.
  void rule(double x, std::string_view label, std::string_view style);

  const Axis& y() const { return y_; }
  std::string svg() const;

 private:
  Point place(Point point) const;

  Axis x_;
  Axis y_;
  std::string marks_;
  double labelled_to_ = 0;  // where the last rule's name ends, so that the next cannot overprint it
};

}  // namespace tidemesh
