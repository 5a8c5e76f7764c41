package reads

import (
	"fmt"
	"io"
	"strconv"
	"text/tabwriter"
)

func (r Result) String() string {
	if r.Failure != "" {
		return r.Failure
	}
	return fmt.Sprintf("%s s of CPU the first time, then %s; %s MB", short(r.First.CPUSeconds), short(r.Later.CPUSeconds), short(r.First.megabytes()))
}

func (c Cost) megabytes() float64 { return float64(c.Bytes) / 1e6 }

// short gives three significant digits.
func short(value float64) string {
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(value, 'g', 3, 64), 64)
	return strconv.FormatFloat(rounded, 'f', -1, 64)
}

// Print writes rows as a table, and then why any read failed.
func Print(w io.Writer, rows []Row) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\t\tCPU s\tstock\tratio\tMB\tstock\tratio\twall s\tstock\tratio\t")
	var failures string
	for _, row := range rows {
		if row.Kedge.Failure != "" || row.Stock.Failure != "" {
			failures += fmt.Sprintf("%s: Kedge: %s\n%[1]s: stock: %[3]s\n", row.Kind, row.Kedge, row.Stock)
			continue
		}
		fmt.Fprintf(table, "%s\tfirst\t%s\n", row.Kind, cells(row.Kedge.First, row.Stock.First))
		fmt.Fprintf(table, "\tlater\t%s\n", cells(row.Kedge.Later, row.Stock.Later))
	}
	if err := table.Flush(); err != nil {
		return err
	}
	_, err := io.WriteString(w, failures)
	return err
}

func cells(kedge, stock Cost) (text string) {
	for _, pair := range [][2]float64{{kedge.CPUSeconds, stock.CPUSeconds}, {kedge.megabytes(), stock.megabytes()}, {kedge.Seconds, stock.Seconds}} {
		text += fmt.Sprintf("%s\t%s\t%.2f\t", short(pair[0]), short(pair[1]), pair[0]/pair[1])
	}
	return text
}
