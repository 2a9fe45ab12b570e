# Draws docs/latency.svg. Columns: deals offered a second, p50 ms, p99 ms.
$runs << END
3000 120 199
6000 204 313
9000 332 469
12000 362 532
14000 415 608
16000 453 902
18000 638 5189
END
set terminal svg size 640,360 background "white" font "sans,12"
set output "docs/latency.svg"
set xlabel "deals offered a second"
set ylabel "latency, ms"
set xrange [0:20000]
set yrange [100:10000]
set logscale y
set grid
set key top left
plot $runs using 1:3 with linespoints pointtype 7 title "p99", \
     $runs using 1:2 with linespoints pointtype 5 title "p50", \
     1000 dashtype 2 linecolor "gray" title "1 s"
