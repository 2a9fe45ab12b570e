# Draws docs/latency.svg. Columns: deals offered a second, p50 ms, p99 ms.
$runs << END
3000 110 141
7000 125 191
11000 180 302
15000 232 416
20000 498 827
END
set terminal svg size 640,360 background "white" font "sans,12"
set output "docs/latency.svg"
set xlabel "deals offered a second"
set ylabel "latency, ms"
set xrange [0:21000]
set yrange [0:1100]
set grid
set key left center
plot $runs using 1:3 with linespoints pointtype 7 title "p99", \
     $runs using 1:2 with linespoints pointtype 5 title "p50", \
     1000 dashtype 2 linecolor "gray" title "1 s"
