package entities;

import jakarta.persistence.Entity;
import jakarta.persistence.EnumeratedValue;
import jakarta.persistence.Table;

// These need JPA 3.2.

enum CodedGrade {
  A(1), B(2), C(3);

  @EnumeratedValue final int code;

  CodedGrade(int code) { this.code = code; }
}

@Entity @Table(name = "product") class CodedEnum extends Identified<Long> { CodedGrade ordinal; }
