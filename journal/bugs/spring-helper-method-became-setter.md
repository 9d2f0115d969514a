# `@Column` made Jackson call a helper method instead of filling the field

- **Found by:** a tester of the web packages.
- **Symptom:** Beside `getPrice(int)`, a field with `@Column` stayed 0. An overload replaced the setter with `@JsonSetter`. A class with `getUserName` and `getUsername` was refused.
- **Cause:** Every method with an accessor's prefix got the column as its explicit name. Jackson takes any explicitly named method with one parameter for a setter.
- **Fix:** Only a record's parameter, or a member with `@Column` or a name from Jackson's annotations, gets an explicit name. `ColumnNamingStrategy` renames the other properties after Jackson has collected them. A private field with `@Column` on its getter is no longer reported as impossible to set.
- **Rejected:** Hiding `@Column` from the collection altogether. A private field without accessors would be refused. `@JsonIgnore` on one overload, or `@JsonIgnoreProperties` with the field's name, would leave a field unset that is filled today.
- **Test:** `ClassMappingTest`.
- **Cost:** An overriding getter whose `@Column` contradicts the inherited field's is refused.
