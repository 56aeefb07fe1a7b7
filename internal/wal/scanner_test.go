package wal

import "testing"

func TestScannerDecodesTheEndOfATransactionHoweverLong(t *testing.T) {
	const longData, headers, size = 254, recordHeader + 5, 65 << 20
	log, managers := new(testLog), []uint8{TransactionManager, TransactionManager + 1}
	for _, manager := range managers {
		record := make([]byte, aligned(headers+size))
		record[recordManager], record[recordHeader], record[headers+size-1] = manager, longData, 7
		order.PutUint32(record[recordHeader+1:], size)
		log.put(record, headers+size)
	}
	scanner, seen := log.open().Scanner(testStart), 0
	err := scanner.Scan(log.end(), log.end(), func(r *Record) error {
		if whole := len(r.Data) == size && r.Data[size-1] == 7; whole != (r.Manager == TransactionManager) {
			t.Errorf("a record of manager %d has %d bytes", r.Manager, len(r.Data))
		}
		seen++
		return nil
	})
	if err != nil || seen != len(managers) || cap(scanner.kept) > 2*keptBytes {
		t.Errorf("it saw %d records, holds %d bytes, and gave %v", seen, cap(scanner.kept), err)
	}
}
